# A backup that lacked packs counted as whole

**Who found it.** An independent test of other stores' bug reports, at 7384e329.

**How it showed.** A share was unmounted and mounted again during a scheduled backup. Some packs went beneath the mount point, the backup was done, and the schedule deleted the last sound one.

**Cause.** Each request found the folder anew by its path, and nothing checked a finished table against the bucket.

**Fix.** A shipment opens its folder once, and works below that descriptor. Before it creates its table, a backup reads a byte of each pack that it has written and looks for each that it inherits. If one is missing, the next try stores that section again.
A table that an earlier try has left is checked too. A schedule deletes only after a backup's success, so it needed no change.

**Rejected.** Checking new packs by a list alone, since a server can list what it has failed to store.

**Cost.** One small request for each new pack. A share cannot be unmounted without `-l` while a shipment uses it.

**Tests.** `a_backup_is_not_done_while_its_target_lacks_a_pack_that_it_has_confirmed` in [`targets.rs`](../../crates/testing/sim/tests/scenarios/backups/targets.rs), and `a_folder_goes_on_using_the_place_that_it_has_opened…` in [`buckets.rs`](../../crates/weir/tests/real/backups/buckets.rs).
