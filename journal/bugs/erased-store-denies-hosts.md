# An erased store turned NVMe hosts away for good

**How it showed.** An independent review erased a controller's store and its state directory while the cell's nodes were away. A host that connected again was told that its subsystem does not exist, and Linux then deletes the disk.

**Cause.** A store without nodes counts as validated. Lookups by name also waited until it could tell that it was no erased one, but the two calls about attachments did not.

**Fix.** They now wait in the same way. The test is `an_erased_store_denies_no_attachment_although_the_controllers_have_forgotten_too`.

## Lists

Such a store still listed no volumes, deleted volumes or snapshots, which a platform could take for their deletion. We found that by reading, and `an_erased_store_gives_no_empty_list_although_the_controllers_have_forgotten_too` showed it.
Lists now wait as lookups do. The cost is that a new cell answers them only once nodes of three failure domains have joined, which its first volume needs anyway.

## The default of `--state-dir`

A controller that was started by hand remembered nothing.

| Default | Verdict |
|---|---|
| In the store's directory | No. It is erased with the store, and etcd has none |
| Under the user's home or `/var/lib` | No. A second cluster on the machine would be taken for the first one's erased store |
| None, and the flag is required | No. Every command line of 0.2.0 would fail, for a guard that matters only if blank nodes of three failure domains call first |
| **Where it keeps revocations and the metadata's secrets** | Chosen. That place already has to outlive the store, and belongs to one cluster |

Without credentials there is no such place, and the memory stays off.

## Among several cells

An independent test of the fixes for lost stores at 2acf4e48 found that one blank node ended all these guards in a cell with a directory. The cell denied its volumes, and turned its real nodes away.
It answered the directory from its first node on. Each list takes a volume's number as its permit, so the store then seemed to have had volumes.

The cell now answers the directory only once it would answer a lookup, or an operator has dismissed its former self. A separate mark for the first volume was rejected, since it needs a new format, and the directory would still have believed the empty list.
The cost is that a new cell counts as down until its third failure domain joins, where its first node used to do.

The tests are `an_erased_cell_that_a_blank_node_has_joined_gives_up_no_name_and_is_recovered` and `a_new_cell_holds_up_no_other_while_its_nodes_join_and_needs_no_command`.

Blank nodes of three failure domains still ended the recovery there, although nobody created a volume. But the directory has each cell's store on record. It now tells a new store of the former one, if it has names in that cell,
and takes the new one only once an operator has dismissed the former there. That is the call by which [a standby objects](look-alikes.md#what-controllers-remember), so it needs no format.
The test is `an_erased_cell_that_three_blank_nodes_have_joined_gives_up_no_name_and_is_recovered`. A leader of an earlier release lacks the call, and is believed as before. So is any, if the directory's store has been erased too.
