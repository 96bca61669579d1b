# A small node that joins takes the headroom for repair

**How it showed.** An independent test of the core at 7384e329 filled fourteen nodes of 48 spindles each. A small node joined, and status offered far more than it had brought. Once that was written and one node had died, its pieces were never all rebuilt,
and writes were refused. Cells with 24 or 36 spindles a node were still repaired.

**The cause.** `measure_members` lowers the largest piece to suit the new node. `Account::measure` then lowers each spindle's allowance for odd room, although the large pieces are still stored.

**The fix.** The allowance follows the largest piece that is stored or may be, as `held_back_bytes` does. The space map measures its accounts again whenever that changes, so the order in which a new leader loads nodes and extents does not matter.

**The cost.** The small node's own spindles get the large allowance too, until the last large piece has gone.

**The test.** `spindles_keep_their_allowance_for_odd_room_while_large_pieces_are_stored` is among the placement's tests of admission. It shows the room that the space map offered, and not the failed repair, which took gigabytes of data and has not been run again.
