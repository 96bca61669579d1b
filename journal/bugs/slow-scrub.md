# A scrub of a few dozen MiB had not ended after two minutes (H14)

**How it showed.** In seeds 42010705 and 42011816 of `weir-sim --snapshots`, which replay only at 6ad5a2e. With a longer limit their passes ended there after 258 s and 136 s, so they were slow and not stuck.

**The cause.** A scrub gets 2% of a busy spindle. A node read one piece at a time from each, so nearly all of that went to a seek for each small piece.

**The fix.** Consecutive small pieces, up to 1 MiB of them, are read at once. They tend to be neighbours, and the device's scheduler merges them.

**The test.** `a_scrub_of_small_pieces_ends_in_two_minutes_while_clients_keep_the_spindles_busy`.

**The cost.** None is known. The share is as it was, so small pieces that lie far apart still take a seek each.

## The share was raised after all

Seed 84200133 with `--signed-late` at a77f192c was slow in the same way. One busy node took 75 s for its checksums, and the comparison of copies, which is new, then went at 7 extents a second.
A share of 2% is also too little for the background scrub: a spindle of 14 TB that reads 200 MB/s needs 5.8% of its time to be read once in two weeks.

The share is now 6%, and falls back to 2% where other background work would otherwise leave clients under 15%. The first version lacked that, and a test of the scheduler caught it. In `a_scrub_that_also_compares_copies_ends_while_clients_keep_the_spindles_busy`, the pass took 11 simulated seconds instead of 31, and clients made 553 reads a second meanwhile instead of 573. That is one run of each.
The controller paces the background scrub, so that takes no more than it needs. A class of its own for a pass would have changed two messages, and left the background scrub short.
