# A half-full cell was warned that a loss could stop its writes

**Found.** [A trial of the deployment guide](../deploying.md) saw the warning for a moment on eight nodes that were 49% full. It was put down to the fast fill.

**Cause.** The fill had nothing to do with it. The warning assumed the worst target for every lost piece. With 4+2 on eight equal nodes that are filled to a share f, six of the survivors leave the room of one outside, which is 1 - f.
Their own demand is f/21, and the lost node's pieces count as f. That is negative from 48.8% on. A real rebuild spreads the pieces, and writes go on up to about 70%.

**Fix.** If the worst case fails, status tries a rebuild among the failure domains, which shares each set's pieces out by room. Its work depends on the number of sets of domains, and beyond 512 the worst case stands.

**Cost.** The warning is now an estimate near its threshold, where it was a bound. Admission still uses the bound, so after such a loss writes wait until enough of the repair has been planned.

**Test.** `a_cell_of_stripes_is_warned_that_a_loss_could_stop_writes_only_if_it_would` compares the warning with a loss at 52%, 65% and 78%.

## Two losses that came with no warning

An independent test of the fixes to room at 136461a5 found two healthy cells whose writes stopped with one loss.

- **Seven equal nodes of 4+2.** The estimate of a narrowing had every domain that is left get back a piece of each extent, although the lost node had most of those. Its pieces are now added to the growth.
  Five sixths of them would be exact, and the rest is a margin for what is written until the node is lost. The forecast of a repair uses the same estimate.
- **Seven large nodes and a small one.** The loss made the stripes useless, and the room that is then kept for their overwrites was not foreseen. Every figure of room without some nodes now counts it, as the check of a drain does.
  So such a cell also offers less while that node is suspect. With that alone the cell was still not warned, since 10 MiB were left, which overwrites [then took](promised-room-was-taken.md). So the spread rebuild counts that room twice.

The test is `a_cell_of_stripes_takes_writes_after_a_loss_if_it_is_as_full_as_it_gets_without_a_warning`.
