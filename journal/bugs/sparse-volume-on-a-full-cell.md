# A very sparse volume stopped the overwrites of a full cell (P20)

**How it showed.** An independent tester found it on real processes, with no fault. Six nodes of 96 MiB were filled with blocks at random places of a thin volume of 128 GiB, and only those blocks were then overwritten.
After about 3,000 overwrites, the next waited for 194 s and got ENOSPC. The cell wrote 4 MiB a second meanwhile, and its garbage stayed at 15 MiB. Reads and trims worked, and no data was lost.
Version 8 has it too. With three blocks in each leaf, or with such a volume in only a fifth of the cell, overwrites waited for some 12 s and were taken.

**The causes.** A trace of each round showed that nearly all victims held only pages of the map.

- A slot counts at most 255 pages. Leaves of one block fill half of it, and the other half looks like garbage wherever they are stored.
- Those 255 leaves lie under as many index pages, which the checkpoint must then store again. That makes real garbage in other extents of pages, which hold leaves too. A victim's price leaves this out.

So extents of pages always look best, and those with the guests' dead blocks hardly get a turn. The wait is so long because each extent that a cleaner opens counts as progress, for up to two minutes.

**The test.** `a_full_cell_takes_overwrites_of_a_volume_that_has_one_block_in_each_leaf` fails without [the fix](#the-fix). The test before it has the same load on a dense volume.
On nodes of 12 MiB with extents of 32 slots, the dense volume has overwrites refused too, in 1 seed of 3 when last tried. In a trace, the victims had 28 to 31 live slots, and their 4+1 stripes were padded to 28 or 32 again, so most garbage only became padding.
Only the simulator can make such a cell. No setting makes the largest extent shorter than 256 slots, so it is no known issue.

**Attempts that failed.** None was kept.

| Attempt | Outcome |
|---|---|
| A round goes on for 2, 3 or 8 extents, until its dead slots pay for the last checkpoint's pages | At best a dozen overwrites a second, with waits of 27 s that were still growing |
| The unused half of such slots counts as live | Overwrites still stood still, because of the second cause |
| Both | With 3 extents, 6 overwrites a second. With 8, the room fell to 2 MiB, no more extents were opened, and overwrites were refused. The checkpoint had probably outgrown its reserve, which would stop trims too |

**What we meant to try next.** Keep leaves and index pages in different extents, and price the move of a leaf with its index page. The room for a checkpoint would have to follow the real size of the map, which the controller does not know.

**A later trace.** With summaries [stored twice](../lost-slots.md#summaries-and-bitmaps), the test passed by chance in two seeds of two: no 32 overwrites waited for 75 s, but the log got no extent for writes for up to 87 s at a time. It now allows 15 s, which the dense volume meets.
Each round took about 20 extents of pages that were 1 to 8 s old, with 76 to 101 live slots and 212 to 279 dead ones. It wrote 460 to 560 slots, in 7 to 10 checkpoints, probably because the pages kept filling the simulator's small cache of the map.
Each of those has a summary of 30 slots. So a fix must also keep a round to one checkpoint, or give summaries extents of their own.

## The fix

No format had to change, and leaves still share extents with index pages. What the attempts had missed is that the cost of a round has a ceiling: it cannot store more than all the index pages.
So one extent of pages never pays, and several together do. Pricing each by itself would let their garbage grow without end, and longer rounds only moved the same leaves more often.

1. **Extents of pages are chosen as a set** (`gc/page_victims.rs`). The set must free 1.5 times the index pages and the summary that it will store, and a quarter of a slot for each slot that it moves. The room between pages does not count as freed.
   Until a set pays, blocks get every turn. The map counts each extent's pages in memory, so a new owner wastes one round on each. A map whose index and summary take 8 slots or less is cleaned as before.
2. **A round gathers its pages, and marks them in order of address.** It takes no checkpoint for the cache's sake meanwhile, only one for each 16,384 pages. Each index page is then stored once.
3. **A batch has 510 pages, not 512.** A slot takes 255, and each batch begins a slot. So the smallest leaves took three slots for two, and a third of their room looked dead for ever. Only a trace of the victims showed that.

These are simulated runs on six nodes of 96 MiB, which took about 88,000 blocks. Overwrites came 32 at a time, and a run ended when such a batch had waited for 20 s. Each figure is one run of one seed.

| Build | A block in each 16 MiB, with a cache of 1 MiB | A block in each MiB, with the default cache |
|---|---|---|
| Before | The test fails | Stalled after 89 batches. The idle cell then wrote 9 MiB/s |
| 3 alone | Stalled after 2 | Stalled after 95 |
| 1 and 2, at first with no price on a move | 150 batches, with a wait of 15 s | Stalled after 141 |
| 1 and 2 | 200 batches, with a wait of 19.5 s | Stalled after 90 |
| All three, but an extent of index pages alone still counted as one of blocks, as in the two rows above | Stalled after 89, moving the same 2,400 index pages in circles | 200 batches, with a wait of 6.4 s |
| 2 and 3 | Stalled after 123 | |
| 1 and 3 | Stalled after 73 | 168 overwrites a second, with a wait of 3.8 s |
| **All three** | 117 overwrites a second in 300 batches, with a wait of 4.1 s | 204 a second, with a wait of 2.4 s |

Two more seeds of the first kind took 156 and 171 a second over 200 batches, with waits of 4.6 and 3.1 s. The dense volume took 292 a second, with a wait of 1.7 s. With all three changes, every idle cell wrote nothing.

The tester's case was then run on real processes, with debug builds on a busy machine. The old build stalled after 3,008 overwrites, in one run. The new one took 8,000 in 52 and 54 s, in two runs, with waits of 3.4 and 3.8 s, and every block read back right.

**The cost.** The garbage that waits for its set is still reported, so blocks are cleaned a little harder in its place. A round may hold 16,384 changed pages, or 34 MB, beyond the cache's limit.
