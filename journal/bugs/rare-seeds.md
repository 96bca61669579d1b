# What one seed in a thousand found

[The last sweeps](../simulator.md#the-last-sweeps-of-version-10) left these failures, which end in nodes, the controller or the checks. None read wrong bytes, or lost data within the policy.
Each bug now has a scenario that arranges its cause.

## Nodes that had waited for the leader were declared lost

In seed 83020210 with `--snapshots`, the recovery of a store waited for one blank node of seven, because the recorders were on their way down to three.
The first reading blamed a one-way partition. That was wrong: the partition had lasted 57 ms, and came 7 s earlier.

After a blackout a node is suspect until its inventory, and no inventory is taken before the store is validated. The nodes that started first collected downtime for those 10 s, although they answered.
The tick after the validation came 1 to 3 ms before their inventories, and declared four of them lost. The leader began to change to three recorders, and could not turn back.

There are two fixes.

- A node whose inventory has had to wait for the validation collects no downtime until that inventory has ended, or the node falls silent.
- A change to a weaker panel is called off once a stronger one can be had. The leader goes back to the present panel, and begins any further change from there.

Calling off was modelled first. It keeps what was saved when two of three recorders are replaced, with a replaced store, an old disk or two live stores. The suite keeps a smaller case, from three recorders to one.
It is safe only once the leader's own term has been saved under both panels, and the model finds the loss without that. It need not wait for leases, since each one so far has needed the present panel.

A cell that really has only three recorders still waits if its store is lost together with one of them, and another restarts. That is five failed nodes of seven, and status shows nodes as suspect until they record again.

## A rejoin was confirmed before it was saved

In seed 83180090 with `--snapshots`, a rejoin succeeded on an old store, which was recovered 0.3 s later.

| Option | Verdict |
|---|---|
| Take no rejoin before the validation | A small cell may need the rejoin in order to be validated |
| The node shows its leave to the recovered store | The check for last copies was made against the old store, and files that a node once rejoined with must not be used again unasked |
| Carry it out at once, and confirm it only once it is saved | Chosen. `weir node forget` already works so, and the controller's part is one word |

The answer is held for a second, and is then `unconfirmed`. A recovery within that time ends the term, and the caller asks again. `weir up` repeats the command until it is confirmed.
On the command line it prints a note and succeeds, as `weir node forget` does, because the next step may be the `weir metadata dismiss` that lets anything be saved.

## Pieces that were back still counted as gone

In seed 1035 with `--upgraded`, the validation waited for two rejoins, those for a third node's pieces, and those for an inventory, which waited for the validation.
A term that has been validated before now takes the inventory of a node with missing pieces at any time. Whatever that finds to delete still waits for the validation.
Forgetting the faults, as a new term does, would have been shorter, but it would also forget pieces that are really gone.

Seed 83260365 looked the same, but had a second cause. A node had missed a seal, and then started without its spindle. It lists such a piece as damaged, since it takes it to be open. No inventory clears damage.
A sealed piece that is short on a node which lacks a disk now counts as missing. Real rot is reported by heartbeats in any case.

## A thread was stopped in the middle of an errand

In seed 83320097 with `--signed-late`, a scrub did not end within two minutes. The first guess was its 2% share of busy flash. But the nodes had finished within half a second.
A gateway had stopped a thread that had no volumes, and with it an examination of copies. The controller would have asked again after ten minutes. A refit could be dropped in the same way, as [an earlier seed](unsigned-data.md) had suggested.
A thread now stays until its errands have ended.

## A node gave up beside a spindle that had failed

In seed 83310278 with `--nvme`, a node was let rejoin with a former journal and a spindle on which every read failed. It could begin on neither, and exited with the error of whichever came last.
It now waits if any of its disks may yet work, as it already did for an unplugged one.

## Status named too many lost blocks

In seed 81180287 with `--beyond`, a survey counted every block under a snapshot's lost page. It now leaves out the deferred blocks, which a read finds in the summary, unless their own slots are lost.

## A credit was a single group

In seed 84150132 with `--checked`, writes stopped when one node failed while no controller ran. The cell had four nodes of 384 MiB and four of 32 MiB, and the credit was 12.7 MB of a share of 203 MB, which is one group.
A group's nodes are chosen as for one small extent, and away from the domains that the credit uses most. So after the first group every try fell on the small nodes, which another credit had used up, and yielded nothing.
Even a cell's only credit got 58 MB of that share. Nodes whose room would make a group 16 times smaller than the largest are now passed over. The same cell now gives the whole share, or a quarter of it while an earlier credit is still ending.

## Where the checks were wrong

| Seeds | Why the errors were right |
|---|---|
| 83300232 and 83300334 with `--beyond` | The rotten page was still the map, since the later writes under it were deferred |
| 83300212 with `--beyond` | This was guessed to be the same, and was not. A leaf lay on the dead node, in the row of the rotten block |
| 83330178 with `--upgraded` | One node had rot, another had lost its spindle, and a third was lost for 7 s. Status showed that one as suspect throughout, since it was still a recorder |

[The replaced tests](../replaced-tests.md#errors-beyond-the-policy-and-rejoins-that-are-not-saved) has the new checks. All four seeds pass with them. All but 83300212 were run so on the unchanged product.
The first new check of pages took one for newer if it was found on the disks later. Seed 91000659, one of the next 3,000, still failed. It passes now that a newer page is told by its entries.
