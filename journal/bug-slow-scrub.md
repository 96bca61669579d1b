# A scrub of a few dozen MiB had not ended after two minutes (H14)

**How it showed.** In seeds 42010705 and 42011816 of `weir-sim --snapshots`, which replay only at 6ad5a2e. With a longer limit their passes ended there after 258 s and 136 s, so they were slow and not stuck.

**The cause.** A scrub gets 2% of a busy spindle. A node read one piece at a time from each, so nearly all of that went to a seek for each small piece.

**The fix.** Consecutive small pieces, up to 1 MiB of them, are read at once. They tend to be neighbours, and the device's scheduler merges them.

**The test.** `a_scrub_of_small_pieces_ends_in_two_minutes_while_clients_keep_the_spindles_busy`.

**The cost.** None is known. The share is as it was, so small pieces that lie far apart still take a seek each.
