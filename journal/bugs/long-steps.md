# Controllers deposed each other without end (H1)

**How it showed.** An independent review ran cells of true size. After the loss of a rack, a purge of half of the volumes, or with a million snapshots, there was a
failover every few seconds for as long as it watched, and no node was ever declared lost. Calling off the drain of one 48 TB node cost a failover too.

**The cause.** One step visited every piece of the nodes that had changed, every purged extent or every snapshot. A standby took over after 1.2 s, so the step was never
committed, and the new leader began the same one. Each failover also forgot how long the nodes had been away.

**The fix.**

- A change of a node only queues it, and each tick looks at 8,192 extents (`controller/background/rechecks`). So do a new term and an inventory that finds much missing.
  A repair that was last looked at before one of its nodes changed is neither planned nor started. Meanwhile status counts what is degraded from the nodes' states.
- Status visited every extent until a new leader had checked its nodes, so whoever kept asking for it kept deposing leaders. In a cell of over 16,384 extents it now takes a sample of each node's pieces,
  so `degraded_bytes` is an estimate for those seconds. It is never zero while a piece is in doubt.
- A large inventory is sifted in slices, and a new leader's first inventories go before the routine ones.
- Each tick deletes 4,096 extents or 1,024 versions. A larger version leaves the tree at once, and its extents pass to its *remains*: a deleted volume with a new identifier
  whose time has run out. That needs no new format, survives a failover, and counts as garbage, so writes wait for the room. Snapshots beyond the slice lose their names at once.
- After a change of policy each tick sorts 8,192 extents into the new queues (`controller/background/unsorted`). Open extents, jobs under way and the room to keep are dealt with at once.
  No encoding or conversion starts meanwhile, and `converting_bytes` rises over those ticks, but is never zero.
- The checks before `maintain` and `forget` visit only the extents that have a bad piece or one on a node that is away, if those are fewer than the node's own.
- A piece that a slice of an inventory finds absent is not looked up again.
- A suspect node's downtime is saved once a second, from version 9. It is dropped when the node is up again, since the leader that saved it may have been the one that was cut off.
- A cell refuses snapshots beyond 100,000. Status and the start of a term still visit each.
- A leader does not record how many nodes reach it just after a pause of its own.

**The tests.** Those in `crates/roles/decisions/src/state/tests/long_steps.rs` count the work in one step. `true_size long-steps` has the cases at true size.

**What it cost.** In a full cell the last extent of a lost rack is queued for repair some twenty seconds after the first. There is one write to the store a second for each suspect node, and
the limit on snapshots. A cell that had more before the upgrade keeps them, and is as slow as it was until some are deleted.

**What still grows.** These take one step for one node or one volume, and not for the cell.

- A grant, which is one message with all of the volume's extents. Slices would need a new protocol. An expected failure shows it.
- The check that a new policy has room, and the dry run before a drain in a cell with little headroom. Both need the space map to stand still.
- The checks before `maintain` and `forget` while another large node is away.
- Listing and sorting a node's pieces for an inventory, and marking those that are missing, though with no search of the table.

The start of a term still visits every extent, and has 5 s for it. The slices of a new policy, and the shorter checks, have not been timed at true size.

**At true size**, on 32 cores with a load of 65 to 110, in single runs. The purge ended in 51 s with no failover, and 99,000 snapshots cost none, with the controllers at a raised priority. At the usual
priority those snapshots cost four. Before inventories were sifted, and at the usual priority, the rack was declared lost after 147 s and two failovers beyond the one that was ordered.
Draining a 48 TB node among 1.9 million extents still cost one or two failovers in both runs, and calling that off cost one in one of them. Neither looped. Timing its steps showed that planning
32,768 extents took 0.43 s of a core, and looking at 16,384 took 0.25 s, often in one tick. Both slices are now 8,192, and a plan no longer sorts all that wait.

**An independent review** found two faults, which are mended and have tests in the same file. Remains kept a volume's open extents, and the controller panicked when it came to seal one whose
creator was gone. Those are now deleted at once. And one bad piece in a tick that was full had its whole node visited again, so a stream of them kept every tick full. A few are now always looked at directly.

## The commands, measured at last

We had taken the grant for the worst step that was left, and had planned a protocol of pages for it. `true_size long-steps commands` showed that it is the shortest.
It pings the leader every 5 ms, in a cell of 128 nodes whose largest volume has 81,920 stripes. These are the longest waits, in ms, on 24 cores with a load of 50 to 100. No run had a needless failover.

| | 8 racks, 80 to 84% full, three runs before | The same afterwards, one run | 128 domains, 93% full, one run afterwards |
|---|---|---|---|
| Opening the volume | 52, 68, 55 | 78 | 103 |
| A new policy for it | 183, 234, 194 | 270 | 215 |
| Draining a largest node | 771, 824, 934 | 347 | 190 |
| The leader's death, in s | 5, 3, 3 | 3 | 2 |

**The drain was not slow for its dry run,** which those cells did not need. A profile put 29 of its 42 samples, and 88 of the 123 of a new term, in the deep rows of the demand.
Each row is counted when a search first needs it, and each count scanned all 1.5 million groups. The space map now also sums extents by their sets of domains, of which eight racks have 28.
It gives that up beyond 65,536 sets, where it would only double the memory. The leader's death, printed in whole seconds on a busier machine, did not show the gain that the profile promised.

**The dry run itself** plans a move for each piece, at about 13 µs, so it would take 1.7 s for a full node of 48 TB. Above 8,192 pieces it now runs on another thread, on a copy of the space map, while the command's caller asks again.
Slices were the other choice, but they need the same copy. The outcome holds for 15 s, and only while the members, their sizes and the numbers of copies in use are the same.
It misses what is written meanwhile, which is a few GB at the peak, and a dry run holds back three more pieces on each node than placement does. A drain gives up no piece before it has been rebuilt, so a wrong outcome costs headroom and no data.
A unit test covers that path, but no run at true size is known to have taken it.

What is left grows with one volume and its snapshots, apart from the start of a term and the copy of the space map.

## Grants and policies

**A grant now comes in pages** of 8,192 extents. Each further page names the epoch and the version that granted it, and is refused once that epoch is over or the store has gone back.
We had feared that pages needed the table to stand still. They do not: only the owner adds to its lineage or deletes what it needs, and a layout may be stale at any time anyway. A [small model](../../crates/testing/model/src/grants.rs) shows that both refusals are needed. Random seeds use pages of 12.

**The check of a policy** tallies 8,192 extents in a step, and then takes them out of a copy of the space map on another thread, as the dry run of a drain does.
Sums for each volume would have been shorter, but an extent's new scheme depends on its own length, and its room on its own nodes.
The first version left out the extents that changed during the tally. Its test moved thousands meanwhile, and a policy that did not fit was accepted. They are now looked at again.

This is one run of `long-steps commands --largest-volume 800000`, in a cell of 1.3 million stripes, on eight quiet cores. That volume is ten times the one above, and was not tried on the earlier build.

| | The longest wait of a ping |
|---|---|
| Opening the volume | 54 ms |
| Two new policies for it | 103 and 124 ms |
| Draining a largest node, and calling that off | 174 and 105 ms |
| The leader's death | 1 s, rounded |

**The start of a term and the copy of the map still grow with the cell.** A standby would have to keep each version's totals, and an extent's keeper changes with the tree of versions, without a change to its own record. That was not built.

## The start of a term

We had looked for a way to spare a new leader the count. It only has to be let finish it. The count now goes in steps of 8,192 extents, before the leader answers anybody (`state/beginning.rs`).
Between steps it asks the store for a confirmation. Standbys of every release take that for a leader at work, so their 5 s apply to each step, and not to all.

**Cost.** A failover takes as long as before, and a starved controller is now waited for, where a healthy standby would have replaced it after 5 s.

**What is still one step.** The check of the records and the table's sums each go through the extents once, with no search. The volumes are taken up in one step, and so is the first reading of the space map. None of this was timed at true size,
and no test has a starved controller with standbys. `a_term_takes_up_the_extents_of_a_large_cell_in_slices` counts the extents of each step.
