# Garbage was miscounted where blocks compress unequally

**Who found it.** An independent test of sorted runs at 7384e329.

**How it showed.** With no fault, a disk had files that do not compress among written zeros.

- In a full cell its guest overwrote the files with as much noise, and got ENOSPC after 30 of 80 MiB. So did its neighbour, and status said that the data compressed worse.
- Its guest trimmed the zeros. A neighbour's new blocks were admitted against that, and a wholly reserved volume got ENOSPC after 62 of 80 MiB.
- Its guest trimmed 150 MiB of files, and the nodes went on using 254 MiB for zeros that need 29.

**The cause.** An extent's garbage was its length times the dead share of its plain bytes. A dead block of noise among a hundred of zeros counted as a hundredth, although it was two thirds, and no merge is made for less than 1.5%.
Where the zeros died the figure was as much too high, and admission spent it. What compression had saved was worked out from the same share.

**The fix** keeps bounds for the garbage in stored bytes, reports the lower one, and counts where they are far apart. [The decision](../garbage-in-stored-bytes.md) has the design, the options and the cost.

**The tests** are in `scenarios/space/mixed_data.rs`, and each of these failed before the fix: `a_full_cell_takes_overwrites_of_noise_among_zeros`, `trimmed_zeros_give_no_reserved_room_away`,
`trims_of_noise_among_zeros_give_their_room_back` and `a_new_owner_finds_the_garbage_that_the_last_has_left_among_zeros`. The seeds of `--unequal-blocks` are new, and 4 of the first 16 failed before it.

With the first version of the fix, the seeds 10, 24 and 36 still took less than had been offered. Overwrites of compressed data lie in the log at their full size, and parts of blocks in the summary.
New blocks were refused at once, although a flush was about to give that room back. They now wait for it.
