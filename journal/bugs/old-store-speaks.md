# A store that awaited its recovery spoke for the cell

Random seeds found two such bugs, once [recorders](../recorders.md) and [disks by command](../disks-by-command.md) had met. Neither served wrong bytes.

## An erased store confirmed deletions and evictions

Seeds 7010015 and 7010048 with `--snapshots` ended with "outlives its deletion" at 572303e4. Each failed just after a recovery, so the first guess was that the recovery had lost a saved change.

An erased store takes commands after a second in which no node has called, since it may be that of a new cell. It already denied no name.
But four calls name volumes by their identifiers, and take an unknown one for deleted, so that they can be repeated. The empty store thus confirmed the deletion of a snapshot, a purge and an eviction,
and said that a volume had no clients. A command could meet that if the store was erased after it had looked up the name.

Those calls now get no answer from a store that has never had a volume and has fewer than three failure domains, and the caller asks again.
Refusing every command there would be simpler, but a new cell must be able to say why it cannot create a volume.

`an_erased_store_answers_no_call_about_volumes_that_it_never_had` got all four answers before the fix.

## A restored store turned away the nodes that could recover it

Seed 114 at 836052b6 answered no read for 15 s. At 572303e4, so did 7000248, 7000299, and 7010143 with `--snapshots`.

A backup does not know the disks that a node has got since, so its leader turned that node away. The node closed its disks to look for others, and stopped answering as a recorder.
In the seeds, the leader waited 10 s for that node's copy before it asked another. With the disks of all five nodes replaced since the backup, it had nobody to ask.

A leader whose store is not validated now first asks the node what it has. If the node has a copy and a recovery is due, the refusal leaves its disks open. It is still not accepted.

| Option, argued and not built | Against |
|---|---|
| Turn no node away before the store is validated | A node that has opened the wrong disks would not look for its own, whose copy may be needed |
| A node without disks refuses the recorder's calls at once | It saves the 10 s, but the copies stay out of reach |

The test is `an_old_store_is_recovered_from_nodes_whose_disks_have_been_replaced_since`. Its first form replaced three nodes of seven, and passed without the fix.

A node that has closed its disks now refuses the recorder's calls at once too, where it left them unanswered for 10 s. The test is `a_node_that_has_closed_its_disks_says_at_once_that_it_can_show_no_copy`.
