# After `verify` had found damage, the next 30 backups inherited it

**Who found it.** An independent test of other stores' bug reports, at 7384e329.

**How it showed.** One bit of a pack was changed, and `verify` failed. The next 30 backups succeeded, none restored, and status never warned.

**Cause.** What a reader found was kept nowhere, and a backup reads only a 32nd of what it inherits.

**Fix.** Every reader [marks a bad pack on the roll](../proof-in-a-bucket.md#damage). The cell keeps the shipment's record and warns with `backup_damaged`, until the volume has a backup that was begun later, or a newer one has been read whole. It asks the bucket too, since another cell may make that backup.

**Rejected.** Marking only the one pack, since `verify` stops at the first and the next backup would inherit the second. Objects that mark packs, which a list or a 404 could hide.

**Cost.** After damage, the volume's next backup is a full one, and the next of each relative reads all that it inherits.

**Tests.** The three whose names begin with `damage_` in [`damage.rs`](../../crates/testing/sim/tests/scenarios/backups/damage.rs), and the seeds of `--buckets`.
