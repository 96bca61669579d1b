# Room in a bucket was never freed after a damaged backup or a lost cluster

**Who found it.** An independent test of backups at 7384e329.

**How it showed.** All backups had been deleted, and their packs stayed.

**Cause.** Without a readable entry, a deletion does not know the backup's family, and removed only the name. And only the cell that has made a pin ever ends it.

**Fix.** A sweep reads each member's tombstone, so the family's next deletion takes a damaged backup's table and packs too.

**Still open.** If the damaged backup was its family's last, no such deletion comes. A lost cluster's pin stays: only an operator can know that its writer is gone, and no command lists or ends it. We rejected an expiry, since a timer is no proof.

**Tests.** The last two in [`proof.rs`](../../crates/testing/sim/tests/scenarios/backups/proof.rs), of which the second is expected to fail.
