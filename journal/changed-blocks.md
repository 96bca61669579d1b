# Changed blocks
<!-- Volumes: comparing two snapshots, for incremental backups -->

An incremental backup needs the blocks that differ between two snapshots, and must never miss one.
We compare where the two maps say that each page and block is stored, from the top down, and ask each snapshot's own owner for its side.
Nothing is tracked while a volume is written. Blocks that were only moved add 2 to 5% to a backup, and a quarter at worst.

## The options

| Option | Verdict |
|---|---|
| A bitmap that every write sets, as QEMU keeps | No. It costs the write path, must survive a crash, and needs merging when a snapshot in between is deleted |
| Report the blocks of B that lie above A's cut | No. It reads one map, but misses trims, and is wrong once a rollback has made A no ancestor of B |
| B's owner reads A's map itself | No. It would need A's extents, their repairs and squeezes, and protection from A's deletion, all by a second path |
| **Each snapshot's owner gives an outline, and the client's gateway compares them** | Chosen. A is opened like any export, so forwarding, tenants and the refusal to delete what is in use apply unchanged |

A slot never changes and is never reused, so equal sources mean equal bytes, however the snapshots are related. Two things would have broken that:

- Siblings use the same extent numbers, so a source names the extent's creator.
- A summary may hold deferred blocks and fragments that its pages do not show. A page or block with one of those is *mixed*, and differs from everything.

A writable volume has no outline. While a checkpoint stores a page, the map has it neither as changed nor at its new place.

QEMU asks for one span in each request, so a connection keeps its last comparison, of up to 64 GiB or 4,096 runs.

## Blocks that were only moved

Cleaning adds none: while A exists, its volume cleans only what was written after A. Squeezing changes no location. That leaves copying out, which
moves under a sixteenth of an extent whose other blocks have all been overwritten, and flattening, which moves everything once.

On real processes, a volume of 256 MiB was overwritten by fio in rounds of 4 KiB writes, with a snapshot after each. What `nbdinfo --map` reported was
compared with the two images, block by block. No change was missed.

| Each round | Rounds | Snapshots kept | Cleaned or copied out | Squeezed | Reported over changed | In the worst round |
|---|---|---|---|---|---|---|
| 64 MiB, uniform | 30 | 1 | 179 MiB | 5,583 MiB | 1.048 | 1.23 |
| 26 MiB, Zipf 1.1 | 50 | 7 | 8 MiB | 1,647 MiB | 1.021 | 1.25 |
| 512 MiB, Zipf 0.9, on small nodes | 5 | 1 | 435 MiB | 926 MiB | 1.047 | 1.14 |

Copying out comes in batches, so a volume that is nearly idle can have one backup that is mostly moved blocks. We saw no need to compare contents.

## Wrong guesses

- The first runs gave exactly 1.000. fio had written the same blocks in every round, so nothing was ever copied out. They do show that 1.3 GiB of cleaning alone adds nothing.
- `qemu-io` ignores a failed `aio_read` in its exit status. So the documented backup reads every range a second time, from its own file.

[Shipping](shipping.md#listing-the-changes) has the times on a large, cold map.
