# An offer is not quite kept just after overwrites

**How it showed.** Seed 4 of `--unequal-blocks` took 2,992 of the 3,078 blocks that had been offered before some overwrites. Seed 24 took 3,760 of 3,764, and seed 146 had earlier taken 5,632 of 5,647.
The new blocks were refused for lack of space. No overwrite was larger than the block that it replaced.

**A smaller scene.** Five nodes of 12 MiB hold 1,200 blocks of text in two copies. After a rest the offer is read, 300 of the blocks are written again, and another volume at once writes noise.
It got 66 blocks fewer than the 3,314 on offer in 7 of 12 timings, and all of them in the other five. Of 162 random variants of that scene, 13 fell short. The most in any run was 158 blocks, or about 5%.
One variant with 16 MiB nodes was run in 12 timings with no overwrites, and kept its offer in all of them. Zeros, partial blocks and a small cache are not needed.

**The cause has not been found.** In the logs of seed 4 and of the smaller scene, the refusal comes within a second of the overwrites, while flushes and merges are under way.
The controller then sees no way to grow (`could_grow` is false in `updated_level`), so it refuses at once and does not let the write wait. Either some room that is about to return is not counted, or the overwrites cost room that the offer had not kept back.
In the smaller scene no garbage was in doubt. Whether the room comes back after a rest has not been tried.

**It is open.** No fix has been tried. It was found just before the release, and any change to admission would have needed all the seeds of full cells to be run again.

**The test.** `an_offer_is_kept_just_after_overwrites_of_compressed_data` in `scenarios::space::mixed_data` is expected to fail. It tries the smaller scene in up to 40 ways.
The seeds now return this shortfall instead of failing. They still demand every offer that no overwrite follows.
