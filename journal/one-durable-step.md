# A small write takes one durable step
<!-- Nodes: twin frames in place of the receipt, and three older holes that their tests found -->

[The receipt](bugs/guessed-log-end.md#wide-rot-in-a-nodes-very-last-commit) made every append wait for two durable writes in a row, which cost a lone write 42% on a real disk.
A small commit is now written twice at once: to the journal, and as a *twin* at the far end of the device.

## Why one step needs a second copy

A power cut can leave any sector of an unfinished write as garbage. So a write that was acknowledged and then damaged in one place looks exactly like one that was torn in that place.
With one step, no evidence can tell them apart. To call both damaged needs an operator after a plain blackout, and to call both torn loses a write in silence. The only way out is to get the data back in both cases.

| Option | Pages for a lone write | Verdict |
|---|---|---|
| Frame, then receipt | 3 | Kept for commits of more than eight slots, and for a busy node |
| **Frame and twin together** | 4 | Chosen |
| A page of parity in the frame itself | 3, in one request | Mends one bad page. Two bad neighbours would lose a write in silence, which the receipt noticed |
| The next frame as the receipt | 2 | The two lie side by side, so one stretch of damage takes both |

A start restores the last frame from a whole twin, and from there on treats the twin as that frame's receipt. So the rules for rot and holes did not change.

## The model

`weir-model`'s `commits` was written first. It has a journal that wraps round, every mixture of twins and receipts, two power cuts that tear every write in every way, and one stretch of damage at any moment.
The design passed in 4,661,932 states with five slots. The test uses four. Each shortcut fails within 20 steps:

| Shortcut | What happens |
|---|---|
| Answer before the receipt, or before the twin | Rot in the frame passes for a tear |
| Send the receipt beside the frame | It outlives a torn frame, and a blackout needs an operator |
| One place for twins | The next commit tears the twin of the last answer |
| Begin at the first place after each start | The same, once for each start |
| Restore any whole twin | An old one lands on a newer frame |
| One place for receipts, as version 9 has | The next receipt is torn, and damage over two frames goes unnoticed. Receipts now take turns too |

## Three older holes

`a_power_cut_and_damage_in_one_place_never_hide_the_loss_of_an_acknowledged_append` does to the real node what the model does, with overlapping appends of mixed sizes.
It and the random histories found three faults that need no twin. The model has one piece and one frame for each commit, so it could see none of them.

| Fault | Mended by |
|---|---|
| A commit of two frames was torn, and the frame before it had rotted. The gap was put down to the tear (seed 226) | A gap is a hole if the receipt names a frame in it |
| A lost frame held a new piece's record, and its slots were in the next segment. The piece was absent, and intact (seed 1,119). This needs a segment without a summary | Such a piece comes back empty and damaged |
| A commit that created a piece failed, but could be read. The piece's deletion went to the table, and a crash brought the piece back (seed 93) | A table says how many unfinished frames it has overtaken |

On real processes, over a file system that loses or tears what was not synced, 28 power cuts under load and the audit's trials of power cuts gave no wrong answer and needed no operator.

## What it gained

The goal was a lone write within a tenth of 6ad5a2e's, which had no receipt. **It is missed: a lone write takes 30% longer.** Twelve nodes shared one virtual disk under ext4, on a quiet 32-core VM, in three runs each.

| | 6ad5a2e | With twins |
|---|---|---|
| One write at a time, p50 | 0.54 ms (0.52 to 0.58) | 0.71 ms (0.66 to 0.76) |
| One volume at depth 64, op/s | 34,400 (32,200 to 34,700) | 27,000 (26,000 to 28,400) |
| Eight volumes at depth 256, op/s | 50,900 (48,400 to 51,300) | 48,500 (48,300 to 49,600) |

That compares two releases, and not one change. On a busy machine, two runs each gave 0.39 and 0.45 ms for 6ad5a2e, 0.78 and 0.70 just before the twins, and 0.59 and 0.55 with them. So they win back about half.

A C program on that machine agrees. Three threads wrote 8 KiB to a file each, and the figure is the median of the slowest, in three runs.

| | µs |
|---|---|
| The frame alone, which is unsafe | 144 to 172 |
| Frame, then receipt | 278 to 332 |
| **Frame and twin, each a durable write** | **205 to 241** |
| Two plain writes, and one sync | 220 to 251 |
| Frame and twin side by side, in one request | 174 to 199 |

So on this disk the second request alone costs more than a tenth of a lone write. Only the last row could meet the goal, and one stretch of damage would take both of its copies.
Commits of more than eight slots still take a receipt, which is the likely cause at depth 64.

### The trace

The kernel's events show where the time goes, on a virtual disk that has a write cache, no FUA and one queue. A node submits both writes at once, and all six of a lone write end within 10 µs of each other.
But each durable write then asks for a flush of its own. The disk takes one flush at a time, in 40 to 50 µs, and a request joins only a flush that has not begun.
So six requests made three to five flushes in a row, where 6ad5a2e's three made two or three. That is about all of the difference.

Two plain writes and one sync would ask for three again. It was tried, and not kept, since it gained nothing. A likely cause is that the sync has to go back through the loop and on to a worker of io_uring.
These are medians in ms, from four runs of 2 s in turn, on a 32-core VM whose host was at times short of cores:

| 6ad5a2e | Two durable writes | Two plain writes and one sync |
|---|---|---|
| 0.66, 0.71, 0.73, 0.63 | 0.82, 0.81, 0.93, 0.78 | 0.88, 0.90, 0.83, 0.72 |

**So a lone write is still 19% slower.** Three nodes share that disk's flushes. A node with a disk of its own would wait for one more at most, and one whose flash has FUA or a protected cache for none. Neither was measured.

## What it costs

The twins and the second receipt take 76 KiB from the end of the cache. Its layout stays as it was, so an upgrade keeps it warm.
