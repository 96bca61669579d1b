# A guest's reads waited behind its import, and a small write waited for the mover

**Found by** two independent tests at 7384e329, of assumptions about outside things and of clients.

## Reads

**How it showed.** With `qemu-nbd` behind 100 Mbit/s, each read of 4 KiB took 4 to 5 s.

**The cause.** An export's replies share one stream. The copy kept 32 MiB in flight there, and a guest queued twice, for block status and for data.

**The fix.** The copy keeps 4 MiB in flight on an export, and a guest asks for no status. The same reads then took 0.4 s, in one run of a debug build. A second connection was the other option, but `qemu-nbd` takes only one by default, and a second one might reach another disk.

**The cost.** An export gives at most 4 MiB for each round trip, which is 200 MiB/s at 20 ms.

**Test.** `a_guest_s_read_waits_behind_only_a_few_chunks_of_an_export`.

## A write of a part of a block

**How it showed.** A write of one sector had no answer while no mover ran, since the rest of its block was fetched first.

**The fix.** It is logged as a fragment, as on any volume. A fragment over a hole lies over the source's block, so no format changes. A supply is logged with the fragments on it, and no hole is filled out until its chunk is known to be zeros.
The model has both rules, and finds a planted flaw in each. A gateway of 0.4.0 would take the rest of such a block for zeros, so this begins with version 12.

**The cost.** Such fragments stay in memory until their chunk comes. Once a volume has used up its room for fragments, or its cell is nearly full, a write of a part of a block still waits.

**Tests.** `a_write_of_one_sector_needs_no_mover` failed before. The two tests after it have the limit and the upgrade.
