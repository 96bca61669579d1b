# Room in a bucket was never freed after a damaged backup or a lost cluster

**Who found it.** An independent test of backups at 7384e329.

**How it showed.** All backups had been deleted, and their packs stayed.

**Cause.** Without a readable entry, a deletion does not know the backup's family, and removed only the name. And only the cell that has made a pin ever ends it.

**Fix.** A sweep reads each member's tombstone, so the family's next deletion takes a damaged backup's table and packs too.

That left a damaged backup that was its family's last, and a lost cluster's pin. Both are now found on the rolls, which name every backup and reader with its family. A deletion without an entry looks its name up there.
`weir backup list --unfinished` shows the members that have neither an entry nor a tombstone, and `weir backup delete` takes those names. It refuses one that a shipment of its own cluster needs.

**Other options.** We rejected an expiry, since a timer is no proof. To show unfinished backups in the plain list would hand another live cluster's work to programs that restore the newest or delete the damaged. So the tester's script needs that flag. A list of `families/` would find a pin of 0.4.0 too, but has every pack in it. Such a pin gets on its roll at the family's next deletion.

**Cost.** Those commands read every roll of the bucket, and so does the deletion of a name that does not exist.

**Tests.** In [`proof.rs`](../../crates/testing/sim/tests/scenarios/backups/proof.rs): `the_room_of_a_backup_that_a_lost_cluster_has_left_unfinished_can_be_freed`, `the_pin_of_a_restore_is_deleted_only_from_another_cluster`, and the two about damaged entries.
