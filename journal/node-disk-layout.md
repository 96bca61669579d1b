# The node's disk layout
<!-- Nodes: the store before that, with its table on flash -->

A node makes too many pieces to give each a file.
The first store allocated spans in one file for each spindle, and kept its table and journal on flash.
It has been replaced, because losing the flash lost every piece.

This describes formats 1 to 3, which [a store for real disks](node-store.md) has replaced. Options without numbers were rejected on paper, not built.

## Pieces: spans in one file for each spindle

A cell makes thousands of pieces a second. A file for each would put a file-system commit behind every one. So
the node allocates spans itself, best fit, which reuses written blocks before it touches new ones.

## The table: rows rewritten in place, on flash

A log of changes with checkpoints needs room to delete, a replay order, and an answer to a flipped byte in the
middle. Rows in place need none of those, and share the journal's sync. The price is that a node which loses its
flash loses its pieces, and that the rows are a fixed number: a full node whose spans average under 12 slots would
say `Full` early.

Two guesses were wrong, and the simulated disk showed both:

- "A 32-byte row is written or not." A write that *fails* can stop anywhere, and one lost an acknowledged piece
  within 100 seeds. Each row is now two copies in one write; 1,500 seeds then ran clean.
- "Two copies of the label are enough." Random flips hit both within 40 seeds, which cost the whole node. It now
  fills its page with eight.

## The journal: berths that stay where they are

At peak a node has hundreds of open pieces, most getting a few slots a second, and a drain costs a seek however
little it moves. A plain ring drains every piece every lap. Carrying tails forward avoids that by copying them.
Berths that name their own piece and index need neither: the head steps over those still in use. The cost is that
one commit may be several writes before its one sync.

Share of spindle time spent draining, in the simulator: 12 spindles, 154 MiB of flash, 8,000 appends a second to 270
pieces (the test `hundreds_of_trickling_pieces_...`, one seed).

| Journal, share of flash | Drained between | First to go | Spindle time |
|---|---|---|---|
| **12%** | **62% and 50% full** | **most slots x age** | **28.9%** |
| 12% | 62% and 50% | most slots | 29.1% |
| 12% | 62% and 50% | oldest | 30.1% |
| 12% | 75% and 67% | most slots x age | 22.6% |
| 8% | 62% and 50% | most slots x age | 39.2% |
| 16% | 62% and 50% | most slots x age | 21.9% |

I expected the order to matter, and under this load it hardly does. The room does. A fuller journal saves seeks,
but scatters commits on the real disk and leaves less for bursts; that cost has not been measured, so the lower
marks stand until it is.

## Reads take no locks

Binding each checksum to disk, piece and index means that a read which races with a drain, an eviction or a
deletion just fails its check and looks again. Only writes must be waited for before space is reused.

## Admission

`cache/tests.rs` replays a working set of 1.3 times the cache, with the coldest of 5 as the victim.

| Load | Reads of a granule in a half-life | Hit ratio | Promotions for each read |
|---|---|---|---|
| uniform | 1 | .766 | .021 |
| uniform | 3 | .766 | .008 |
| uniform | 7 | .771 | .002 |
| uniform | 15 | .769 | .0002 |
| loop | 1 to 40 | .769 | 0 |
| Zipf 0.99 | 15 | .961 | .0007 |

Churn depends on the half-life: it should span several reads of a granule that deserves flash.

## True size

`cargo run --release -p weir-node --example true_size -- MIB`, throttled, on a very busy machine. The pieces hold
no data, so the journal and the cache are empty, and the table was in the page cache.

| 48 TB node | Serving after | Peak memory |
|---|---|---|
| empty | 0.05 s | 3.4 MiB |
| 169,047 pieces of 256 MiB | 1.8 s | 30 MiB |
| 2,704,752 pieces of 16 MiB | 3.4 s | 428 MiB |

[The cache's index](flash-index.md) comes on top.

## The tests bite

Each of these was planted and caught: no sync before a drain is recorded; reusing space while a write to it is
under way; not rewriting what recovery finds. The random histories missed the last, so it has a test of its own.
