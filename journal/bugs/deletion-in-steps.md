# A refused deletion destroyed snapshots, and a purge could stop halfway

Independent tests of the drivers, the roles and crashes found this at 4c34823a.

**Cause.** The client checked, deleted the snapshots, deleted the volume and purged it in separate calls. The controller's stricter check came after the snapshots had gone.

**Fix.** `RemoveVolumes` does it all in one step of the cell, and the directory frees the name at its next list. It costs one list after each failover. `real::api::one_step` covers it.

## In several cells

A purge across cells stayed two steps, since recording it in the directory seemed to need a new format. To have the command delete and purge in each cell would be worse, since a refusal in the second cell would come after the first had destroyed its data.

**Fix.** The directory records the purge in the commit that records the deletion, as a second entry that is `Going` under a name which no volume can have. Each cell then deletes and purges in one step.
The entry goes whenever the volume's own changes, so a deletion that is called off leaves no purge for a later one. Release 0.3.0 finds no such volume and drops the entry.

**Cost.** There are two new calls. Under a directory or a cell of an earlier release it is still two steps, and an interrupted command leaves the volumes deleted and kept.

**Tests.** `commands::interruptions::a_deletion_with_a_purge_in_several_cells_does_all_or_nothing`, and the directory's `a_purge_outlasts_a_crash_and_ends_with_its_deletion`.
