# One bad slot stopped the repair of its extent
<!-- Space and redundancy: one bad slot stopped the repair of its extent, and a lost page of the map could never be mended -->

An independent review found this on real processes, with all four policies. As many nodes died as the policy survives, and one bit had rotted on a survivor, in a block that was overwritten long ago.
The extent then stayed without redundancy for good, and the next loss took all of it: 2 MiB there, and up to 1 GiB at true size. Meanwhile changes of policy, squeezes and drains waited for nothing to be degraded.
By the review's estimate, a rebuild of 33.5 TB meets 0.3 such sectors with 2 copies, and one with 4+1.

A job failed at the first slot that no piece supplied, and was only tried again. The blocks under [a lost page of the map](bugs/lost-page.md) could likewise never be trimmed.

## Options

Only the last was built. The others were argued.

| Option | For | Against |
|---|---|---|
| The owner cleans the extent by its map, a slot at a time | It needs no new format | A snapshot's map never changes, so its extents cannot be cleaned. Repair would also need a gateway |
| Rebuild only the missing pieces, with a mark in them | It writes the least | The survivor stays damaged, and a stripe's old parity does not fit a mark. A dead node that returns has its good copy deleted as an orphan |
| **Salvage: replace every piece, and keep the old layout while an absent piece may return** | Afterwards the extent is like any other to scrub, encoding and squeezing. Nothing is destroyed, so no operator has to agree | It writes the whole extent twice, and the old pieces take room |

## Decisions

- **A salvage runs twice.** The first run fails with the list of lost slots, and the second must mark exactly those. So the controller's record is covered by the job's check, and a mark that a node forges loses no block.
- **Only a bad checksum gives a slot up.** Silence and other errors do not, unless the piece's node or disk is lost.
- **The controller cannot read a map, so owners survey theirs.** The answers name the ranges, or show that the slots were garbage, which frees the old pieces. They are not recorded, so each term asks again.
- **A lost page gets a placeholder whose entries say "lost".** It had been thought that this needs an operator's word, since the page may return. It does not if the summary remembers where the page was, and all that it referred to stays counted as live.
  Once nothing needs the page, the owner counts its whole map afresh.
- **Other work waits only for repairs that can succeed.** The good pieces of an extent with too few of them are moved alone, so that drains end.

## Results on real processes

Nine nodes, a volume of 32 MiB, one rotten slot of garbage, and one more node killed after the repair. Before, none of the four was repaired.

| Policy | Degraded afterwards | Blocks that give errors, of 8,192 |
|---|---|---|
| 2 copies, 3 copies | Nothing | 0 |
| 4+1 | Nothing | 1 |
| 4+2 | Nothing | 2 |

Those are exactly the blocks that the dead nodes had in the rotten row, which has three of the four slots that it takes. Status named them, and an overwrite mended them.
A search for a flipped bit that makes the checksum fit would have saved them in this trial. It was rejected: it is a guess, and a bad sector is not one bit.

## What went wrong on the way

- **The review's script passed with 4+2, which it should not have.** It rots the first node on whose disk it finds the block, and that was often a deleted copy from before the encoding. The figures above rot the piece that the stripe's geometry names.
- **Moving good pieces alone made the controller panic.** A plan may send a good piece to the node of a bad one that is leaving too. With the bad one staying, the layout had a node twice. Random seed 66 and the controller's random histories found it.
- **A late disk turned a wait into an error.** Its pieces count as missing at once, so that repair begins, and a salvage did without them too. In random seed 188 the other copy had rotted, and a read got EIO 2.6 s after its node had started without the disk. A salvage now waits `rebuild_after` for a disk, as for a node.
- **The first checker only counted errors,** and excused any number of them once a page had rotted. It now works out from the pieces which blocks are gone: the rotten one, those of dead nodes in its row, and those under a rotten page that no later write has replaced.
  It first searched the disks, and so made the script's mistake: in 4 of 60 seeds a deleted piece passed for a copy. It now reads the pieces from the nodes.
- **One seed in 120 stalled for good.** Another node restarted during a salvage, and no job followed. A job is abandoned if its checker fails, and nothing queued its repair again, which is now done.
  The first test of that passed without the fix, probably because its node came back before it was missed. `a_salvage_begins_again_after_the_node_that_was_to_check_it_has_been_away` waits until it is suspect, and is stuck for good without the fix.
  The seed itself has taken another course, so this shows a cause with the same symptom, and not that seed again. Seeds 0 to 119 of `--beyond` pass.
- **A drain destroyed the hope of a stripe.** Old pieces that had been read were dropped once their node or disk was being emptied. That is right for copies, but a stripe's absent piece gives a slot only together with the others.
  In random seed 81040320 at 9ec14322, a disk was being emptied for a moment, and the block stayed lost although the absent piece was back four seconds later. Those pieces are now kept, and the drain waits. Moving them would need a job that copies damage as it is.
- **The fix silenced the alarm.** A stalled repair used to page, and a salvaged extent is not degraded. `WeirBlocksLost` now pages.

## Summaries and bitmaps

Two kinds of slot still cost more than their own blocks. A checkpoint's summary cost the volume, unless an owner had it in memory. The bitmap of a squeezed extent cost the extent, which was then never repaired.

| For the summary | Verdict |
|---|---|
| Rebuild it from the tags | No. That [gives older bytes](bugs/restore-hangs-the-volume.md#what-is-left) |
| A copy in the root, which the controller keeps | No. It has up to 8 MiB of users' fragments, which controllers must not read |
| A copy in a second extent | No. Each checkpoint would open an extent, which is what a full cell cannot afford |
| Two slots of parity | It costs the least, but a lost row of a stripe takes several slots of a long summary |
| **The same slots twice in a row** | Chosen. A summary of one slot is stored three times, because slots are 4,112 bytes and a bad sector takes two neighbours |

A replay now skips the summary's slots. They lie in the replayed part of the log, so a lost repeat would have passed for a lost write.

The bitmap is stored again as the extent's last slots. Its tags have the stored length, which shows whether there is such a twin, so no record had to change. It is the same bytes, so it has the same signature.
A salvage makes a lost slot of either from the other, and records no loss at all.

Lost slots were recorded as runs, and an extent with more than 4,096 was not salvaged. They are now recorded as a bitmap beyond that, which is 32 KiB at most.

**The cost.** A checkpoint takes two more slots, or twice its summary. That is 13 more slots for a volume of 2 TiB, for up to 64 MiB of writes. Its effect on speed was not measured.
The longer summaries broke two tests, and both showed weaknesses that were there already.

- A small cell's trims [took the room of their own checkpoint](bugs/no-room-for-a-checkpoint.md#gateways-ask-for-the-room).
- An idle volume cleaned its last extent again every 1.3 s. That extent had 14 slots of pages and two summaries of 26, which look dead. The rule that leaves such an extent alone now allows for the summaries.

## Data from version 9

At first nothing added a second summary to a snapshot of version 9, or a twin to an extent that it had squeezed. Those are the data that lives longest. Only the last of these options was built.

| Option | Verdict |
|---|---|
| Every owner takes a checkpoint | It serves only volumes. A snapshot has no log, and no free extent number below its cut |
| The snapshot gets an extent above its cut | Its clones would refer to an extent outside their lineage |
| Lengthen the summary's extent, and give the snapshot a new root | Several snapshots and clones can share one summary, and a child must never refer to more than its parent. All the roots would have to change at once, under owners that have the old one in memory |
| A node squeezes the extent again, with a twin | It serves only bitmaps, since a repeated slot needs a signature for its new number. The controller also lacks the bitmap that the job must be given |
| **Lengthen the extent, and say in its own record which slots are repeated** | Chosen. Whoever uses those slots gets the repeats with the layout, so no root and no owner changes |

The rewrite that [adds signatures](bugs/unsigned-data.md) already did nearly that, and is now called a refit. The controller finds the work in its records, for which it now reads roots. They hold only locations.

A refit is the first thing that makes a sealed extent longer, and three rules had relied on that never happening.

- A cached bitmap was told from later ones by the extent's length. A twin and then a small squeeze could give the old length again, so the key now has the original length and the twin too.
- A squeeze that was asked for before a refit would leave the repeats out. The controller now drops it, and the owner scans again.
- The answer to a seal set the extent's length, and could come after the news of the refit.

`weir-sim --upgraded` finishes an upgrade under load with snapshots, so that the random faults meet the refits. Its first 120 seeds passed.

On real processes, 21f389c9 wrote a volume, a clone and six snapshots, some with summaries of over 20 slots. After the finish, 18 of their 32 extents were refitted within seconds.
Then the first instance of the summaries' first slots and of the bitmaps rotted on every node. All read right, where the build before lost the volume and four snapshots. Each ran once. With stripes and with TLS, only the refit itself was tried there.

## What is left

An extent that has its full 1 GiB cannot take repeats. A snapshot's summary ends its extent, so by arithmetic that is about one snapshot in 100,000 of volumes that fill such extents. Status goes on warning of it.

Both copies lie in one extent. In a stripe, one lost row can take both if they are a whole number of units apart. That needs a short last row, or a summary of over 1 MiB.

If the only other copy has rotted, a read gets EIO while a node is lost, where it used to wait. The random seeds [count that absence as a failure](simulator.md).

## The rules in full

This is the detail behind [the manual's page](../docs/design/repair.md), as it stood at release 0.4.0.

A slot is **damaged** if it fails its checksum, or lies on a sector that keeps giving read errors while the rest of its disk answers. Whoever meets it, its node has the piece rebuilt.
A disk that answers no read has failed, and its slots are only away.

| What is lost | What it costs |
|---|---|
| A slot of garbage | Nothing |
| A slot with a block | That block, in each volume and snapshot that has it |
| A slot of a stripe | Also the slots that the missing pieces had at the same place, since it was needed to rebuild them |
| A page of the map | The 1 MiB under a leaf, or the 256 MiB under an index page, even where nothing was written. One slot can hold many pages |
| More whole pieces than the policy survives | The blocks on those pieces. The extent stays degraded, and counts in `unrepairable_bytes`. No drain, restart or other background work waits for its repair |
| A slot of a checkpoint's summary, or of a squeezed extent's bitmap | Nothing, since both are stored twice. If both copies are lost, or older data has yet to be [refitted](../docs/design/repair.md#refitting-older-data), it costs the volume or the extent |
| A write after the last checkpoint | The volume [is not served](../docs/design/repair.md#when-the-end-of-a-log-is-lost) |

A read of a lost block gives EIO until the block is overwritten or trimmed. It may be overwritten sector by sector, as long as the written parts of unfinished blocks fit in a checkpoint: that is up to 8 MiB. The warning `blocks_lost` names the volume or snapshot, and its first 16 ranges.
A gateway must read the map to find those, and until one has, the warning is `blocks_may_be_lost`.

The warning also names the nodes whose disks could bring the blocks back. The extent's old pieces are kept for that, and the blocks return by themselves with such a node.
A drain moves those pieces, and drops a damaged one once the others have proved sound. It waits if too few are sound and alive for that, or if every node that stays has one of them already.
It then drops them all once each absent piece's node has been given `weir node rejoin --lose-data`, which a running node takes too. That flag on one disk is not enough, since the piece may be on another that the node has had.
Meanwhile the extent is not cleaned, and a clone that needs those blocks is not done flattening. To end that, overwrite or trim them, or run `weir node forget --lose-data`.

A bad sector may recover. So the old pieces are read again after a minute, then at intervals that grow to a day, and with each scrub.
Whatever would drop one, be it a drain or the end of all other hope, first waits for `rebuild_after` and has it read once more.
That waits for as long as the extent is degraded, the cell lacks room or the piece's node is away, and `blocks_lost` says so. `weir node rejoin --lose-data` drops the old pieces of a running node unread, and `weir node forget --lose-data` those of a dead one.

In a signed extent, the old pieces stay until a gateway has verified the new ones. A slot that has come back without its signature still counts as lost, and is looked for again in the other old pieces.
It may be false, or release 0.3.0 may have signed its extent without it. If you trust the nodes that have returned, `weir volume sign-returned NAME` has it signed.

| What the new owner finds | What happens |
|---|---|
| A copy's node, or its disk, is away, and all the other nodes have restarted | The volume waits, and status names the node. With two intact copies it goes on `rebuild_after` after their return. `weir node forget` and `weir disk remove` end the wait at once |
| A slot that no copy can supply, and that an intact copy never had | It was never acknowledged. The log ends there, once any node that is away has been so for `rebuild_after` |
| The only copy that has the end fails before that has been read | The end is decided again without it, as in the first row |
| No intact copy, or any other slot after the checkpoint that no piece can supply | The volume is not served, and status says that it has lost writes, or may have. Nothing is deleted. It goes on by itself if the disks return |
| As many nodes as the volume has copies came back empty while no controller was leading | Nothing is granted, since [they cannot validate the store](../docs/design/recorders.md#beginning-a-term). Mount their disks, or forget one of them first |

One loss can go unnoticed beyond the tolerance. A copy looks intact if its disks have gone back to a state that they really
had. If every other copy has failed too, the log is ended there.

Releases before 0.3.0 stored a checkpoint's summary and a squeezed extent's bitmap only once. Gateways **refit** each extent that holds such a summary or bitmap: they rewrite it with the second one at its end.
That is about one extent for each snapshot and each idle volume, and every squeezed extent. The same rewrite adds [signatures](../docs/guide/security.md#data-without-signatures) where they are lacking.
No map changes, and no volume has to be open. Such an extent is **fragile**, and status warns with `fragile_data`. Gateways rewrite it before other refits, one each at a time, even if the cell is short of room.
Once the upgrade is finished it counts in `degraded_bytes`, unless it has lost slots already. The bound then allows 60 s for each extent and 4.4 ms for each slot, shared among the gateways, and there is none while no gateway runs.

A stripe can also put every instance of a summary into one row, where one bad sector beyond the policy would take them all. No job builds such a stripe. A refit encodes that extent instead, and adds more repeats than two rows can hold.
From version 11 on, repeats may follow the end of a full extent. An extent is kept as copies if it has had repeats before, or if it is squeezed and so short that its bitmaps would share a row. The stripes of earlier releases are refitted by the same rules.

An extent cannot grow beyond 1 GiB, so the warning stays for a lone summary that lies in a full one. That ends with the volume's next checkpoint, or when the snapshot is deleted.
