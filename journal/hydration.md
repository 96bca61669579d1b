# Hydration
<!-- Volumes: instant restore and import, in which a guest runs while its blocks are fetched -->

A restored volume could not be opened until it was whole. At 200 MiB/s that keeps a VM of 500 GiB down for 43 minutes, although it reads a few hundred MiB to boot. An import was a recipe with `qemu-img`, with the same wait.

## What says that a block is missing

| Option | Why not |
|---|---|
| A second reserved location in the map, like that of lost blocks | It is the tidiest, and a trim could free room at once. But every reader of the map would have to learn it: flushes, merges, outlines, surveys and the format of pages |
| A bitmap beside the map | It must change in one step with the log. A trim of a hole logs nothing, so the source's bytes would come back |
| A mark below which holes are zeros, in the volume's record | It needs a saved change of the metadata for each advance, only so that trims can free room a little earlier |
| **A hole stands for the source's block, and a trim writes zeros** | Chosen. No format of a volume changes, and the record has one flag |

So a supply is logged only into holes, under their exclusive lock, as flattening does it. It changes nothing that a client can see, and may be late or repeated. No mover is fenced.
The owner remembers the chunks of 1 MiB whose holes it knows to be zeros. A new owner knows none, and asks again for those that a guest reads.

A write waits for nothing, [even of a part of a block](bugs/guests-waited-behind-an-import.md#a-write-of-a-part-of-a-block). Block status calls everything allocated, or a copying program would take holes for zeros.
An ordinary volume pays one test of a null pointer for each batch of reads, and one for each request that takes the general path.

## Who fetches

| Option | Why not |
|---|---|
| The gateway reads its parent over NBD, and a mover serves backups that way | A mover would need a port and a server's certificate, and every hypervisor would call out to addresses that a command gives |
| The mover writes as a second NBD client | A volume has one writer, and each claim of the mover's would cut the guest off |
| **The mover asks the owner what is wanted, and supplies it** | Chosen. It is two calls on the port that gateways have for each other |

Guests' chunks and the rest have a connection each. For a guest the mover fetches only a pack's index and the frames of that chunk, and the read is answered before the chunk is logged.
So a full cell still serves the whole source, and no room has to be promised. The mover goes on without a controller, since guests wait for it.

The pace of shipments falls while guests are slow. A hydrating volume's guest is slow because the shipment is, so it does not count.

## Damage

A restore that is not instant fails at the first damaged object, and nobody has written to its volume. Here a guest may have, and it needs all that is sound. So damage ends nothing.
Reads of that chunk's holes give EIO, the shipment reports a fault, and a waiting command fails. The chunk is tried again every 10 s, until the object is mended or the guest has written or trimmed all of it.
For the same reason the shipment cannot be cancelled. Both kinds of restore stay, since only the closed one promises that a volume which opens needs nothing else.

At first only the volume's own cell held back a deletion of the backup. A test by somebody else restored into another cell and deleted the backup, and the guest had errors for good.
Now a mover makes the pin of a backup that is never finished, [before the volume is created](bugs/restore-before-its-pin.md), which every deletion already respects, and the cell deletes that backup at the end. The bucket's format and its model stay as they are.
At first that last deletion always swept the family, so a restore removed the packs of a backup whose table was missing for a moment. It now sweeps only if the backup has been deleted.

An import [knows its source by its contents](knowing-a-source.md). At first it went by the size and the tag.
Only an operator may give a URL, since a mover would read its own key for anybody else.

[The model](../crates/testing/model/src/hydration.rs) follows one block, and finds each of seven planted flaws. Two of those are about the end: it is hidden until the recorders have it, and the cursor goes back to the start after an accepted loss.

## Figures

These are single runs of a debug build on a busy machine, with eight throttled nodes of four spindles and a backup of 1 GiB in a folder.

| | |
|---|---|
| The command, and then `qemu-io` reading the last MiB | 37 ms and 28 ms, against about 5 s for a closed restore |
| Until the volume is whole, with or without a guest | 5.9 s |
| A guest's 200 scattered requests a second meanwhile | Reads took 8 ms at the median and 74 ms at p99. Writes took 12 and 164 ms, since they share the log with the supplies |
| The same while the mover, the gateway, the controller and a node are killed in turn | Whole after 10 s, with no error or wrong answer, and a longest stall of 1.2 s |

Reading the code again found one wrong answer before any test had run. After a growth, a write just past the source's end took its block for a hole of zeros, and lost the source's last sector.

## What remains

- Until the volume is whole it takes no snapshot, so no backup either. A trim of stored blocks frees nothing, and a full cell can refuse it.
- A read of a missing block waits while no mover runs, and for 10 s after one has died and before another takes over.
- An instant restore must be able to write its pin to the bucket.
- NBD is read without TLS, and an image in S3 only through a public URL.
- A running guest's disk cannot be a source. The recipe with `blockcopy` does that.
