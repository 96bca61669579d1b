# A guest's reads waited behind its import, and a small write waits for the mover

**Found by** two independent tests at 7384e329, of assumptions about outside things and of clients.

## Reads

**How it showed.** With `qemu-nbd` behind 100 Mbit/s, each read of 4 KiB took 4 to 5 s.

**The cause.** An export's replies share one stream. The copy kept 32 MiB in flight there, and a guest queued twice, for block status and for data.

**The fix.** The copy keeps 4 MiB in flight on an export, and a guest asks for no status. The same reads then took 0.4 s, in one run of a debug build. A second connection was the other option, but `qemu-nbd` takes only one by default, and a second one might reach another disk.

**The cost.** An export gives at most 4 MiB for each round trip, which is 200 MiB/s at 20 ms.

**Test.** `a_guest_s_read_waits_behind_only_a_few_chunks_of_an_export`.

## Open: a write of a part of a block

It waits while no mover runs, since the rest of its block must be fetched first. Logging it as a fragment would need a map that says which of a block's sectors stand for the source's, and every reader of fragments would have to learn that. It was not tried.
`a_write_of_one_sector_needs_no_mover` is expected to fail.
