# An offer is not quite kept just after overwrites

**How it showed.** Seed 4 of `--unequal-blocks` took 2,992 of the 3,078 blocks that had been offered before some overwrites. Seed 24 took 3,760 of 3,764, and seed 146 had earlier taken 5,632 of 5,647.
The new blocks were refused for lack of space. No overwrite was larger than the block that it replaced.

**A smaller scene.** Five nodes of 12 MiB hold 1,200 blocks of text in two copies. After a rest the offer is read, 300 of the blocks are written again, and another volume at once writes noise.
It got 66 blocks fewer than the 3,314 on offer in 7 of 12 timings, and all of them in the other five. Of 162 random variants of that scene, 13 fell short. The most in any run was 158 blocks, or about 5%.
One variant with 16 MiB nodes was run in 12 timings with no overwrites, and kept its offer in all of them. Zeros, partial blocks and a small cache are not needed.

**The cause.** No room was lost. A log's calls carry its volume's garbage, and the figure was measured anew only when a flush had ended. So a call just after the commit of an output took back the garbage that the commit had reported, which was the part of the log that was stored twice.
Such a dip should only make a write wait, since the controller remembers that room was in sight. But it forgot that whenever new blocks were allowed for a moment, and then refused at once.

**The fix.** An owner keeps the figure that it has sent with a commit. And the controller remembers that room was in sight for as long as the cell stays near its brim. We did not try either alone.

**The cost.** A cell that keeps filling up more often takes 3 s over its first refusal.

**The test.** `an_offer_is_kept_just_after_overwrites_of_compressed_data` in `scenarios::space::mixed_data` tries the smaller scene in 40 ways. The seeds of `--unequal-blocks` demand every offer again.
