# What a write costs a node, and two risks to data
<!-- Nodes: what a write costs a node, the spare page, and a journal full of a missing spindle's slots -->

A slot is now salted once where it arrives, and the journal and the spindle are both written from that buffer. Nothing is read back unless 16 MiB of buffer run out.
A page that is written again is protected even in an overfull journal, and slots for a missing spindle can no longer leave appends without an answer.
`overwrite` passes again on a real disk, and `encode-race` still misses its rate. Sequential writes are at best level with 5a1a03f, and the goal was 1.8 times.

Unless a table says otherwise, figures are from a shared, busy 32-core VM, where the same binary's processor time for a request varies by a quarter from one minute to the next.
This entry follows [a store for real disks](node-store.md), and replaces [destaging large appends from memory](destage-copies.md).

## A rewrite in an overfull journal

A destage that starts within a page first commits a copy of the slot that ends there. A journal that starts overfull has no room for the copy, and the page used to be written without one.

| Option | Why not, or why |
|---|---|
| Keep one segment for copies alone | An older table can make copies in it live again, and if their spindle is missing they stay |
| Give the shared page a new place | Needs a free page and two more spans, which a full spindle lacks |
| Always save the page on the spindle, and never in the journal | Two more seeks for a round of about three pieces |
| **Save it in the spindle's spare page, only when the journal is overfull** | Five more seeks for that step, and nothing is needed of any other device |

The bytes at risk are the end of a slot, at most 4,080, so they fit into one page with their address and a checksum. The first design wrote the copy back at every start, which is wrong twice:
the copy may be readable without being durable, and the page may have gone to another piece. So it is cleared after the rewrite, and written back only over a page that differs from it after a sync.
The test tears the page during the rewrite, and again during the repair.

## Slots for a spindle that is out of service

A test hung a spindle until the journal was full of its slots, and then unplugged it. The node went on serving reads, puts and deletions, and had room again once the pieces were deleted.
But until then **appends got no answer at all**, and the controller went on placing extents there. While such slots take over three quarters of the journal, the node now refuses appends and says so in its heartbeat.
Limiting each spindle's part of the journal would keep appends going. It was not built: it would cut the room for a single stream's bursts on every healthy node, and at true size one spindle of twelve seldom has that much.

Reading the code for this showed a third risk. A draining flash device gave up its journal when no slot was in it and none was queued, although a commit could be under way. It now waits for that too.

## Copies and reads

| | Before | Now |
|---|---|---|
| Copies of a large append in user space | Two, each on another thread | None for a file in memory. For a disk, one for each write, into a huge page |
| Copies of a small append | Three or four | One, so that it does not keep a socket's 64 KiB buffer in memory, and those for a disk |
| Reads of flash for a destaged or compacted slot | One, unless the append was large and the journal small | None while the write buffer has it |
| Commits before a destage that starts within a page | One | None if the piece had more slots when its last destage ended, because that slot then stays in the journal |
| Most memory of a node in `compare`'s loads | 228 to 379 MiB in short runs, and up to 1,600 in long ones | 62 to 110 MiB in the same short runs |

The write buffer keeps the newest 16 MiB. **At true size it serves only streams:** a piece with a whole step of 4 MiB in it is destaged at once, and slow pieces are read back as before, about 4,000 reads
a second for a node at the main job's peak. In a scaled-down cluster it holds the whole journal, so those figures flatter it. No client's read is served from it.
A side effect is that rot in the journal is healed by the destage.

A node's memory is now its catalog and cache index, the write buffer, up to 10 MiB of huge pages for a real disk, and what clients have sent and not had answered, which the append queue bounds at 128 MiB.
The allocator keeps freed memory for ten seconds. The old figures were presumably that, filled by buffers that one thread allocated and another freed. We did not confirm it.

**Huge pages.** A small C program wrote at random to the virtio disk from 16 threads, twice:

| Size | From scattered pages, MB/s | From a huge page |
|---|---|---|
| 8 KiB | 552, 357 | 615, 383 |
| 32 KiB | 1,302, 1,153 | 1,368, 1,160 |
| 256 KiB | 1,345, 1,245 | 2,985, 2,748 |

## Why `overwrite` and `encode-race` were slow on the real disk

We expected full journals. Counters in the commit showed that appends hardly ever waited for room. There were two other causes, and neither was the cleaner.

- **The cache's fills were half of the disk's requests:** 6,000 reads and 7,000 small writes a second, for 3,300 client writes. Both tiers are the same disk there, so they bought nothing.
  Fills now stop while a hit takes half as long as a miss, unless misses take as long as seeks. Appends of 256 KiB or more may bring at most 32 MB/s to a node's cache, since fills in runs of eight slots had halved the rate of sequential writes, from 1,035 to 550 MiB/s.
- **A flood got 60 slots of each commit,** because the limit followed the quickest commit lately seen, and one in hundreds was quick. With commits of 7.6 ms a node took 6,000 slots a second, and an append waited 75 ms. The limit now follows the last commit.

As written, at 1dd5942 on a quiet 32-core VM, one run each: `overwrite` **passed** at 11,461 op/s, where it needs about 5,300. `encode-race` **failed** on its rate alone, with 24,786 op/s and a backlog of 2.6 s.
The disk also carries the encoder's reads, which the page cache once served. We have no figures by second, so we do not know whether it fell behind before the two nodes were wiped.

`quarter-peak` on the busy VM's disk, which had other users, failed twice at 30,000 op/s, with 7,000 to 10,000 carried and no wrong answer. That build could stop a node's fills behind any queue on flash,
which has since been mended. At 1dd5942 it carried the 30,000 op/s, with under 1% of reads slow until the kill, and then fell up to 13 s behind during the rebuild.
In all three runs a request of the fill waited 11 to 32 s, which we have not explained. **The highest rate that passes on a real disk is still not known.**

## Against 5a1a03f

Three of `compare`'s loads, shortened, on 16 cores at a load average of 75 to 100. Both builds have link-time optimisation, and took turns three times. The later one is 1dd5942, so it has other work on nodes too.

| | 5a1a03f | Now |
|---|---|---|
| Nodes' processor time for a request of the mixed load, µs | 32.3, 40.0, 32.1 | 22.5, 29.9, 30.0 |
| One write, ms | 0.172, 0.115, 0.109 | 0.160, 0.134, 0.222 |
| Sequential writes, MiB/s | 976, 330, 354 | 549, 306, 417 |
| Nodes' processor time for a MiB, ms | 7.9, 8.7, 8.2 | 7.3, 7.3, 7.8 |

These are too noisy for a verdict. With real-time priority and no link-time optimisation, sequential writes were 1,070 to 1,350 MiB/s against 1,260 to 1,400, and one write was 10 to 40% slower, of which a node holds it for 18 µs.

**Small writes that are ready together share an append.** In the mixed load a node gets a quarter of the calls, but its processor time fell by only 0 to 8%, which is within the noise. Wake-ups and system calls are half of it, and are as many as before.
The first version placed all waiting writes before it sent any, and so overran a lagging node's window. A review found that.

## What did not help

**Overlapping commits** (built in 0f6853e, removed in 53d1b92). A second commit began halfway through a slow one. On the busy VM's disk an append's time in the node fell from 10.4 to 12.5 ms to 8.2 to 11.1, and the rate
stayed: 3,641 against 3,749 op/s. On a quiet VM it was 7,533 against 7,331 op/s, and sequential writes in memory were 746 and 766 MiB/s with it, against 728 and 856. A disk that is slow because it is full gets no faster by more writes.
It also needs a rule for recovery's sake: no frame may be written behind a segment's first until that one is durable.

**Scheduling the threads that copy.** Sequential writes of 1 MiB on a quiet 32-core VM with other processors, two runs of 2 s each:

| | MiB/s |
|---|---|
| As it is | 669, 685; without the limit on floods 746, 766 |
| A pool that reuses its last thread first | 654, 661 |
| And keeps it off the waker's core | 596, 599 |
| Each thread pinned | 492, 331 |
| Threads poll for 150 µs before they sleep | 788, 802 |
| 4 MiB at each device | 748, 710 |
| Nodes receive, or also commit, on their loops | 515, 573; 604, 680 |
| Gateways receive and build slots on their loops | 826, 825 |

**Putting a stream's next extent on other nodes,** so that destaging the last one overlaps: 1,123 and 1,093 MiB/s against 1,103 and 1,125. The journals had not been full.

**One durable write in place of a write and a sync** is what a commit already is. On ext4 both come to the data, the inode and a flush.

**Writing large appends past the journal** was not built. The answer would wait for a seek and then for a commit of the record, and the bound would still be one thread writing one file.

## What bounds sequential writes

Against an NBD server that throws the data away, the load generator's one thread is full at 2,100 to 2,300 MiB/s, which is less than 1.8 times the 1,260 to 1,400 of 5a1a03f on the same cores.
A MiB passes five kernel copies in a row before it is answered: into and out of the client's socket, into and out of a node's, and into the journal. Each takes 0.3 to 0.6 ms here, and eight requests are in flight.
A node's user space is now about a seventh of its time for a MiB, and most of that is the checksum. We would next try sending a write's first part while the rest is still arriving.

## The rules of a session and a write

This is the detail behind [the manual's page](../docs/design/volumes.md), as it stood at release 0.4.0.

A client has one **session**, which may have 64 MiB or 4,096 requests under way. An NBD connection has one queue, and an NVMe
path up to four. The requests that a queue has in one turn of its thread form a **batch**, whose small writes share one append.

**A write waits for no read.** If the leaf of the map that it changes is not in memory, the new location is kept aside. If it
covers only a part of a block, only those bytes are logged. This **fragment** lies over the old block until that is completed.
A volume may have 8 MiB of fragments, and makes no new ones in a nearly full cell. Beyond that a write waits for the old block,
and is counted in `read_modify_writes`. While room is short, a write also waits for its leaf, which says whether it is an overwrite.

**When a copy is late,** the owner seals the extent at its acknowledged length, and appends the rest again on other nodes. A busy
log moves to the extent that it has ready, its **escape**, without asking the controller. Any other moves once the node has been silent for 55 ms.
