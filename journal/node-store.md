# A store for real disks
<!-- Nodes: whole pages, a journal that is compacted, and disks that fail alone -->

The old store relied on the page cache, rewrote sectors in place, and kept its only table on flash, so any dead device cost the whole node.
The new one writes whole pages directly, commits to a segmented journal that it compacts, and keeps each spindle's table on that spindle.
It writes a lone 4 KiB append to flash about three times over, and a 48 TB node serves 1 s after a crash.

The format is in [docs/reference/formats/node.md](../docs/reference/formats/node.md). This entry replaces [the earlier layout](node-disk-layout.md). Options without
numbers were rejected on paper, and not built.

## Slots of 4,112 bytes on pages of 4,096

| Option | Why not, or why |
|---|---|
| Blocks on their own pages, and the 16-byte trailers elsewhere | Two accesses for each read, or 4 GB of memory for each TB |
| Two pages for each slot | Half of the capacity |
| **Slots packed, and pieces starting on a page** | One access of two pages. 256 slots fill exactly 257 pages |

Packing has two prices. A read that crosses a page boundary costs our test disk 1.6 times an aligned one. And when a piece is destaged in
several steps, two steps share a page, which the second must write again although it holds the end of an acknowledged slot.

| To protect that page | Why not, or why |
|---|---|
| Start each step on a new page | Steps average about five slots on a small node, so a fifth of the spindle would be padding |
| Leave each piece's last slot in the journal | The first plan. But every open piece then holds a slot for good, and a small journal stops at a few dozen pieces |
| Keep the partial page in the piece's record | Records of up to 4 KiB, in a table that is sized for 40 bytes |
| **Commit a copy of the last slot just before the rewrite** | One more slot on flash for each step, and only while the step lasts |

Without that copy, the node's random histories lose data within 100 seeds. The whole cluster's simulation passed 170 seeds without it, since
the other copies cover for one torn page. That is why it is not among the planted bugs.

Pieces share no pages, so the controller now counts each in whole pages. Since a piece lies on one spindle, it also counts one largest piece
less for every spindle after a node's first. Whatever it admits then fits. In `skew`, 1.015 times the reported free space was accepted.

## The journal

The old journal gave each slot a fixed place and stepped over those in use. With direct I/O that means several writes for each commit, and
rewriting pages that hold other slots. A commit has to be whole pages at one head. The question is what happens to the few slots that slow
pieces leave behind, since destaging them costs a seek each.

| Option | Why not, or why |
|---|---|
| A plain ring, destaging whatever the head comes round to | By calculation 2.5 times the seeks, as a lone slot takes two pages of the lap |
| A ring that copies live slots forward | One slow spindle blocks the tail, and a run of full segments can use up the room for copying |
| **Segments, with the emptiest compacted first** | Dead segments cost nothing, and compaction always gains room |

The test `hundreds_of_trickling_pieces_...` and three smaller shapes, in the simulator, with single-slot appends at the main job's rates. Each cell
is the share of spindle time, and the bytes written to flash for each byte appended. The old store had 23 to 29% in the first shape, when a sync cost nothing.

| | 12 spindles, 154 MiB | 3 spindles, 39 MiB | 1 spindle, 13 MiB | 1 spindle, 52 MiB |
|---|---|---|---|---|
| Pieces by slots x age alone | 35%, 3.0 | 38%, 3.8 | 46%, 3.5 | 8%, 3.2 |
| Taking along a spindle's pieces of 30% of that worth | 33%, 3.0 | 36%, 3.7 | 49%, 3.3 | 10%, 2.7 |
| The same, of 50% | 33%, 2.9 | 36%, 3.7 | 47%, 3.3 | 9%, 2.8 |
| **The same, and hurrying only from 90% full and not 82%** (measured at 93%) | **30%, 3.2** | **33%, 3.9** | **45%, 3.4** | **9%, 2.8** |
| The same, destaging between 80 and 72% full and not 72 and 60% | 29%, 3.4 | 32%, 4.2 | 42%, 3.4 | 9%, 2.9 |
| The same, between 60 and 50% | 35%, 2.8 | 38%, 3.5 | 52%, 3.0 | 10%, 2.5 |

With the fuller journal, 1 to 2% of appends on the small nodes met a queue of over 5 ms, against under 0.1%. Nearly two of the three bytes are the
slot and its padding, because simulated flash is fast enough to commit almost every append alone. Real commits are larger: in `overwrite`, flash took
5.9 bytes for each client byte, against 4.6 before. Holding commits back to make them larger would save most of the padding and with it most of the compaction,
at the cost of every write's latency. That has not been tried.

Keeping the journal's live slots in memory would save a read of flash for each destaged slot. At test sizes 32 MiB would hold them all, and at true size
almost none, so the gain would exist only in the tests. It was not built then, but [a buffer of 16 MiB](write-path.md#copies-and-reads) was later.

**A wrong first design.** Appends stopped at the number of slots that the journal is sure to take however they are scattered, and a semaphore kept room for the
copies above. In a journal of 1 MiB that number is 110 of 280 pages, and `overwrite` ran at 66% of the old store's rate. A copy that finds no room is now dropped and its
destage tried again, which cannot deadlock, so appends may use every free segment but three. That gave 78%. Both are single runs on a shared, busy 32-core VM.

### Its size

The journal had been capped at 1 GiB because recovery read all of it. Summaries remove that limit. We first gave it 1% of flash more, hoping that
overwritten data would die there. But a piece is destaged whole, dead slots too, so only an extent that is deleted in time is spared. The journal also holds a
recent block once for each copy, where the cache holds it once, and each 1% of flash that the cache lacks costs 4% more misses. So it takes 1 GiB and 0.25%: 7 GB of 2.4 TB.
Half of what it has beyond 1 GiB delays destaging, by up to 40 s.

## The table

| Option | Why not, or why |
|---|---|
| On flash only, as before | Dead flash loses the node |
| A header before each piece | A start would seek to each of 14,000 pieces on a spindle, which takes two minutes |
| On the spindle only | Every put, seal and deletion would cost two more seeks |
| **On the spindle, with the journal as its log** | One write for each spindle every 3 s. Without flash, the same write is the commit |

The price is that a node which loses its flash *and* its memory loses the last 3 s of records. Those pieces are rebuilt like any others.

## Disks that fail

The old store stopped at the first failed write and recovered under a new incarnation. Now the catalog in memory stays the authority: a failure loses only
what was not synced, so a device that passes a check is used again with no recovery. The incarnation does not change, so open extents on the other disks go on.

The trap is takeover. A copy on a missing disk must not look short, or a cell whose machines all boot before their disks appear would cut its logs. So a fence
of such a copy is an error until an operator gives the disk up, and the journal keeps the record of every unsealed piece, so that a node knows which those are.

Random histories with disks that go and come back found two bugs in that, both within 200 seeds:

- A record that no longer fitted was given other pages before all other records had claimed theirs, and took an acknowledged piece's.
- The journal can hold an old record of a piece after its newest has been dropped. With the spindle missing, recovery took it for true, found it in conflict, and
  logged a deletion, which won when the spindle came back. Records of a missing spindle's pieces are now frozen.

A third came with the wiring. Waiting for a store to stop also reset its devices, and the cache waited for that too. It then failed devices under the next store,
which opened without its journal. Waiting and resetting are now two calls.

The simulator found a fourth. `disk add` closes a failed device so that its path can be opened again. When the addition was then refused, as it is while the store is being
opened anew for another disk, the device stayed closed until the next command or restart. Its pieces were intact and out of reach, and with one other node wiped, a 2+1 extent
could not be rebuilt. The command is now refused before it closes anything if the store is not ready, and the node looks for a closed device as it does for a missing one.

### A recovery that never ended

Under load, a node was killed and a table of its was damaged. It then stayed in recovery for minutes, reading 350 MB/s. We had claimed that dropping a copy which finds no room
cannot deadlock. That rested on the reserve of free segments, which a start does not inherit: an older table makes destaged slots live again, in segments that had been freed.
With every segment in use, a destage needs room for its copy, and only a destage can make room.

A first test, with random appends to a few pieces, did not show it, because a piece revives nothing once its oldest slot has been overwritten. With one burst for each of many pieces,
the journal started at up to 1.9 times its nominal fill, and 2 of 40 seeds never left recovery. With intact tables, none failed. A variant of the first test left 1 of 200
nodes recovered but unable to take appends. We did not have the stuck node's disks, so it is an inference that this was its cause.

| Option | Why not, or why |
|---|---|
| Give up the slots in the emptiest segments | A certain loss of acknowledged slots |
| Keep the copy in a spare place on the spindle | No risk at all, but a change of format. It is the next step if the risk below ever matters |
| **Rewrite the page without a copy, only while the journal has been overfull since the start** | It costs a slot only if power fails during that very write, and the next start then reports the piece as damaged |

The second option has since [replaced the third](write-path.md#a-rewrite-in-an-overfull-journal).

Records of unsealed pieces can keep every segment in use in the same way. One segment whose records are all in their tables is then freed before they are logged again.
Without that rule, a history of many seals leaves the node unable to take appends. The three kinds of history now pass, on 180, 500 and 150 seeds. Slots of a spindle that is missing cannot be destaged, so they still keep their segments until it returns or is given up.

## On a real disk

`long-rebuild` does not pass. One run on a quiet 32-core VM, with `restart` running beside it from memory:

| | Result | Goal |
|---|---|---|
| Slow reads before the loss | Under 1% | Under 1% |
| Slow reads in the rebuild | Over 1%. Read p99 was 12.8 ms over the whole measurement | Under 1% |
| Write p99 | 49 ms | Under 20 ms |
| Longest stall | 325 ms | Under 200 ms |
| Rebuilt after | 30 s | The stated 41 s |
| Share of the data in the page cache | 0 | Under 2% |

In a sample of 10 s, the one disk under all sixteen nodes was always busy, with 38,000 reads and 17,000 writes a second, of 344 and 395 MB. We have no figures by second, so the
cause is not established. But the journal is a large part of that traffic: a padded commit for nearly every append, compaction, and a read for each destaged slot. Larger commits, and
a lower fill while the spindles are idle, are what we would try first.

**A pause that we had built in.** Compaction slept for 20 ms after any step that moved nothing, including one whose segment held only slots that were about to be released.
Appends then ran out of segments and waited 15 ms, which the trickle test showed once its random numbers had shifted. It now goes on at once, in steps of half the size.

## True size

`cargo run --release -p weir-node --example true_size -- MIB`: 48 TB and 2.4 TB of flash on stand-in disks, on a shared, busy 32-core VM. The node has crashed with
every segment of its journal written, one slot at a time. Its cache is empty. One run each.

| Pieces | Serving after | Peak memory | Three seconds later |
|---|---|---|---|
| None | 0.2 s | 20 MiB | |
| 169,212 of 256 MiB | 1.0 s | 80 MiB | 80 MiB |
| 2,707,396 of 16 MiB | 8.2 s | 587 MiB | 344 MiB |

So the store takes 1.3 MiB for each TB beyond an empty node at the usual size of piece. With pieces of 16 MiB it takes 7, and a full cache's index on top of that
would exceed the budget of 16. An earlier form of this benchmark left its 2.7 million pieces unsealed, and took 84 s, because the journal then holds all their records too.
A real node has a few thousand unsealed pieces at most.

## The format's finer rules at version 11

This is the detail behind [the manual's page](../docs/reference/formats/node.md), as it stood at release 0.4.0.

A device without a label is blank if its first and last MiB are zeros, and with another size the last MiB of that too. Any other is formatted only if the operator allows it.
A blank one is formatted when the controller does not know the node's name, or on [an operator's command](../docs/guide/operations.md#late-disks-and-blank-ones). Devices are formatted one at a time, and one that has the label of another is left alone.

From version 9 on, a frame in the journal has the label's secret in the place of the identity. All frames of a segment are marked as its first is.
An **end mark** is a frame with the secret and the sequence 0. Each segment from before the secret gets one behind its last frame, where a scan then stops. Once such a segment
has been emptied, another replaces the start of its first frame, and the segment is empty whatever its summary says.

| Structure | Its fields, in order |
|---|---|
| Header in the journal | Sequence; the first sequence not known to be durable; metadata versions; optional membership; changes, each with its spindle; runs of slots (piece, first index, count). From version 9 on, the record of an unsealed piece with slots in the journal comes with a run of none, whose first index is the piece's length. From version 10 on, a frame that has a twin ends with its own offset |
| Header in a table | Generation; whether it is a snapshot; the journal's sequence that it covers; metadata versions; optional membership; changes; from version 10 on, how many later frames were being written or had failed |
| Summary of a segment | First and last sequence; first not known to be durable; end; metadata versions; optional membership; changes with their sequences; runs with their addresses |
| Change | 0 and a record, or 1 and the piece that is deleted |
| Record | Piece; version; capacity; destaged slots; sealed; damaged; rewriting; spans (first page, pages); from version 9 on, a field that is now left empty, and whether it was sealed, or until then damaged, without getting shorter |
| Metadata versions | Revision; the newest metadata version from a controller; up to four others that no controller has validated yet; the cluster's version; from version 9 on, a field that is now left empty |
| Membership | Revision; members (identity, path, flash or not, size, draining, sequence that its table covers or, from version 9 on, after which the journal moved to it, and from version 9 on two checksums of a file's mount, which only that version uses, and the incarnation that moved the journal off it); from version 10 on, how often commands have changed the members; the journal's device; up to 128 incarnations, back to the last loss of a device; from version 10 on, those of them that open extents may name, which are dropped last; whether a secret has been used; from version 11 on, up to 64 open pieces that were given up with a spindle |

**A segment** is filled with frames from its start. A commit is one frame, and more only where it reaches the end of a segment. A segment of
256 KiB or more keeps its first 64th for a summary, which spares recovery from reading its slots. The summary is written once the segment is full, and is
valid only while its first sequence is that of the segment's first frame, or that frame is gone and no later one is newer than the summary. If a segment gets none, the records of its unsealed pieces are logged again. A segment is reused once its slots have been destaged or moved, and its records are in their tables or have been logged again.
The journal always holds the record of every piece that is unsealed or has slots in it.

The node reads the whole copy at each start, and 1 MiB of it every 10 s. If a page is damaged, the node keeps its promise and reports no label. It then has no vote, and the leader writes the copy again.

| Device | Its room | Its limit |
|---|---|---|
| Flash | The blocks before the twins, counted backwards. The cache gives them up as the copy grows, keeps what it has elsewhere, and takes back at a start what is no longer needed | Three quarters of the cache |
| Spindle | The pages of up to eight sealed records, in the order of their identifiers, which lie in the highest 2^41. They are not listed as pieces | An eighth of the spindle, but at least 1 MiB and at most 8 GiB, as far as it has free pages |

The copy may take half of its room: 4 MiB on a flash device of 13 MiB. It lies on flash, and moves to a spindle if the node has no flash that works, or if it outgrows the flash.
It returns once it would take a third of the room there, and it leaves a disk that is drained. The node reports both limits, and the leader [keeps the metadata within them](../docs/design/recorders.md).
A change that does not fit is refused as `Full`, and the node keeps the copy that it has.
A node that has started without its journal takes no new pages of a spindle until that flash is back or has been removed.

A start takes the highest promise on any device, and the copy with the highest label. The other rooms are then erased.

| Operation | Steps, in order |
|---|---|
| An append, or a catch-up write to a short copy | One durable write to the journal, of the slots, changed records and metadata versions. If that is one frame of up to eight slots, its twin is written at the same time. Otherwise, or while the node [gathers appends](../docs/design/flash.md#wear), a receipt is written after it. A sector of the label is read after the write, beside any receipt. Reply |

1. The node's identity is the one that most labels have, with all flash counting as one, and a tie going to the spindles. It takes the membership that has the highest revision, and the metadata versions of all devices,
   but for copies that the same incarnation has since replaced, and that of a former journal.
   If no device has a membership, the node starts only if it can read all of its disks.
2. If the newest whole twin is no older than the journal's last frame, and its own frame is not whole, that frame is restored from it. The twin then counts as its receipt.
   Each spindle is synced, and a page that differs from its copy in the spare page is restored. Each table is read. The journal's records that it does not cover are applied to it. Where two records claim a page, the table's wins.
3. The journal's slots extend the pieces. If a slot is missing, an unsealed piece ends there, and a sealed one is marked as damaged.
   An unsealed one is marked too if the slot cannot have been torn: a later frame or the receipt confirms its frame, a longer length has been logged, or its checksum is off by one bit. Each start skips a sequence number, so that its frames confirm no torn one.
   If the receipt names a frame beyond the last, or the newest segment or one that it has just closed has a hole, the node vouches for no earlier piece.
   A piece that has confirmed slots in a frame which no table covers, but no record, comes back empty and damaged.

If a table has lost records, slots become live again in segments that had been freed. The journal can then start **overfull**, with no segment
free for appends. Destaging still makes progress, by using the spare page. If no segment at all is free, the node reuses one that holds only
records which their tables have too, and then logs those records again.

### Disks that fail

A device that fails a write is checked three times at once, and then every second. On a spindle, the check includes the pages whose write failed. Nothing on it is given up until an operator removes or
replaces it. A blank device at its path is no replacement, since the real one may be late or not mounted yet. Until then, a gateway that fences a copy which may lie on it gets an error, so that it never
mistakes the copy for a short one.

| Device | While it is out of service | When it is given up |
|---|---|---|
| A spindle | Its pieces are listed as empty, so they are rebuilt elsewhere, and the node is smaller. If it can still be read, its pieces are moved instead. Its slots stay in the journal, and while they take over three quarters of it the node takes no appends | Its pieces are gone |
| The journal's flash | The node takes no appends, but serves reads, seals and deletions, and puts unless it has started without the journal. After 10 s another flash device takes over, if the node has one and was running, but only once every slot has been destaged or its piece deleted, and every record is in its table | The slots that had not been destaged are gone. If the node was not running, so are the records of its last 3 s |
| Other flash | Only the cache is smaller | |

A journal that is drained moves on the same condition. Recovery ignores the old journal as soon as one device names the new, so the tables are written first.

A device may also go back to an older state, as when it is restored from an image or ignores syncs:

| What has gone back | Whether the node notices |
|---|---|
| A spindle or the journal, to before the last checkpoint | At its start, because each records how far the other had come |
| A spindle, by less than that | Just after its start, when it reads back the slots that were written since the checkpoint |
| The journal, by less than that | It does not. Its pieces are short or absent, like those of a node that was rolled back whole |

### Threads

One thread has all of a node's state. Others run its jobs, and move and check long transfers. While it is short of time, more of them submit its disk requests and serve its sockets, with their TLS. They come and go with the load. `--io-threads` limits the number of each kind.

### Memory

Each piece takes about 140 bytes of memory, and each slot in the journal about five.
The write buffer keeps the newest 64 MiB of the journal's slots, so that destaging and compaction need not read them back.
