# Writes that wait for no read
<!-- Volumes: logging a part of a block, and filling it out later -->

A write that was not aligned to 4 KiB read the rest of its blocks first, so on the trace `vm` 24% of writes took over 10 ms.
Now only its own bytes are logged. They lie in memory over the old block, within a bound, and are stored with each checkpoint.
Blocks are filled out as late as possible, because later writes complete most of them without any read.

## What the trace shows

Its partition starts at sector 63, so nearly every write begins and ends within a block. For each of the replay's eight volumes:

| | Writes | Not aligned | Partly written blocks | Most that would be pending, if none were ever filled out |
|---|---|---|---|---|
| `vm` | 7,400 to 11,900 | Over 99% | 13,700 to 23,000 | 1,205 to 1,722 |
| `vm --shift 1` | The same | 27 to 52% | 3,500 to 6,200 | 4 to 11 |

Our first plan was to fill each block out at once, in the background. That would have kept a spindle read for every partial
block, and nine in ten of them are needless: the next write of a stream brings the rest, or the same sectors are written again.

## Where the fragments live

| Option | For | Against |
|---|---|---|
| **In memory, and in the summary** (chosen) | No extent is ever needed for a fragment, so the cleaner, the usage counts and the reader are unchanged. A read of fresh sectors needs no I/O | Every checkpoint stores them again. They must be bounded in bytes |
| In their slots, with the map listing them | A dozen bytes each, so hardly any bound | The cleaner must move them, a read may need three seeks for one block, and a takeover must rewrite them in order |
| In memory, and logged again at each checkpoint | No change to the summary | The repeat may overtake a newer write that is in flight, and is then replayed over it |
| Filled out before each checkpoint | Nothing to store | A checkpoint would wait for spindles, and on a full cell for the room that it is to free |

Only the first was built. The others fell on paper.

## The rules

- Whoever logs bytes that it was not given holds an exclusive lock from its look at them until they are in the map. A write takes that
  lock only if it is free. Otherwise it logs a part, so a stream with many writes in flight is not serialized.
- Filling out holds no lock while it reads, and checks afterwards that the block has not moved. Its record gives way to any
  write or trim that comes before it is sent. Otherwise, on a full cell, it would hold up the trim that makes room.
- A read takes the fragments before it looks the blocks up. In the other order a block that is filled out meanwhile would lose them.
- A takeover that rewrites the log's tail must lay the fragments over its blocks, since a whole block drops them. Writing the block and
  then its fragments again would lose acknowledged bytes to a crash in between.
- A block is filled out when it is 60 s old, when the volume has been unwritten for 3 s, or while half of the bound is in use.
  Above three quarters its read goes in the clients' class.
- The bound is the least of 8 MiB, a 64th of the volume and half an extent, which is what the cell reserves for a checkpoint. A thread's
  volumes have 64 MiB in all. On a cell that is short of room it is 32 KiB. Beyond it a write reads first, as all used to.

So a guest that writes random sectors faster than its spindles can seek does wait in the end. Nothing bounded could avoid that.

**The map.** A write also waited for its leaf, to learn whether it was an overwrite. That matters only on a full cell. So while there is ample room the
new location is deferred, as a replayed one was already. If the cell fills up meanwhile, the refused part is sent again once the leaf is known. A trim still waits for its leaves.

## Checks

The simulator's workloads cut blocks at odd bytes already. 4,000 new seeds were clean at the first attempt, so bugs were planted:

| Planted bug | Caught by |
|---|---|
| `unsaved-fragments` | Seed 1, and a scenario |
| `unlocked-fill-out` | Seed 4 |
| `blind-fill-out` | Seed 11, and a scenario |
| `bare-tail` | Only a scenario. It passed 400 seeds, which seldom end a log short of a copy just after a block and a part of it |

## Results

The replay at f1d678b, on a quiet 32-core VM, with both rows running at once. Each figure is one of three runs. That build also has the new cache and
the new store, so the reads are not this entry's doing.

| | Writes over 10 ms at 5a1a03f | Now | Writes that waited for a read | Blocks filled out | Slow reads, against the yardstick |
|---|---|---|---|---|---|
| `vm` | 24% | 0.10%, 0.04%, 0.03% | None | 128, 1,775, 128 | 0.69, 0.78, 0.73 |
| `vm --shift 1` | 7.8% | 0.06%, 0.00%, 0.00% | None | 1, 0, 0 | 0.73, 0.72, 0.72 |

The counters were sampled up to 3 s before the end. On a shared 32-core VM with a load of over 70, `vm` had 3.5%, 5.4% and, on an earlier build, 9.6% of writes
over 10 ms. The first two had no write that waited for a read, and filled out about 10,000 blocks.

An aligned write costs no more than it did: 6,402 instructions in the gateway's crate, against 6,687, on a build that also had the new front. It no longer pins its leaf.
A partial record takes a whole slot of the log, as the completed block did before, but that slot is garbage at once.
