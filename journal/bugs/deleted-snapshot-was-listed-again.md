# A former tenant saw its deleted snapshot again

**How it showed.** In an independent test of the fixes at e888aaf1, a tenant deleted a snapshot, and the volume and its clone went to another tenant. While the clone moved, the first tenant could list the snapshot again. It could not open it.

**The cause.** A move [lists a deleted template](moves-take-more-room.md#a-template-for-each-clone) so that a mover can read it, and the snapshot keeps its tenant.

**The fix.** A deleted snapshot is listed only if it has no tenant, or that of the volume that moves. To take its tenant away would also have taken it out of that tenant's quota for good.

**What it costs.** Clones of another tenant's deleted snapshot are each copied whole, as in 0.4.0.

## What is left

A tenant whose own clone moves still sees the snapshot for that time.

**The test** is `a_move_does_not_list_a_deleted_snapshot_of_another_tenant`.
