# A refused deletion destroyed snapshots, and a purge could stop halfway

Independent tests of the drivers, the roles and crashes found this at 4c34823a.

**Cause.** The client checked, deleted the snapshots, deleted the volume and purged it in separate calls. The controller's stricter check came after the snapshots had gone.

**Fix.** `RemoveVolumes` does it all in one step of the cell, and the directory frees the name at its next list. Recording the purge in the directory was rejected, since that needs a new format. So a purge across cells is still two steps, and its repeat says what is kept. It costs one list after each failover.

**Test.** `real::api::one_step` covers it. `commands::interruptions::a_deletion_with_a_purge_in_several_cells_does_all_or_nothing` shows what is left, and is expected to fail. To delete and purge in one step of each cell would be worse, since a refusal in the second cell would come after the first had destroyed its data.
