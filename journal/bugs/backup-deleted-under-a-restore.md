# A schedule deleted the backup that another cell was restoring

**Who found it.** An independent test of other stores' bug reports, at 7384e329.

**How it showed.** The restore failed, and its backup was gone for good. That took no fault.

**Cause.** Only instant restores had pins, and a deletion waited only for its own cell's readers.

**Fix.** Every reader has a pin. The command waits up to 10 s for it, and the mover goes on trying beside its work, so a plain restore runs on a read-only or full bucket too. The pin's release ends at once on a bucket that has refused it.

**Rejected.** Letting the mover release the pin when it has finished: the leader can give the work out again after a failover, and the backup could be gone by then.

**Cost.** Each restore and verification leaves a tombstone. The release is a shipment, which is listed only if it has stalled or failed. It holds only from version 12 on, since a leader of 0.4.0 would never release such a pin.

**Tests.** `a_plain_restore_outlasts_its_backup_s_deletion…` and the three after it in [`proof.rs`](../../crates/testing/sim/tests/scenarios/backups/proof.rs).
