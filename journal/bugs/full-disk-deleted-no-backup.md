# On a full disk no backup could be deleted

**Who found it.** An independent test of other stores' bug reports, at 7384e329.

**How it showed.** On ext4 with no free block, the deletion waited for room.

**Cause.** It needs a folder for the tombstone and a block for the stamp before any pack goes.

**Fix.** Each backup leaves a reserve of 64 KiB. A deletion removes it first, and writes it again at its end.

**Still open.** Another writer can take that room first, and the roll of a family with over about a thousand backups needs more.

**Test.** `a_backup_can_be_deleted_from_a_full_bucket` in [`proof.rs`](../../crates/testing/sim/tests/scenarios/backups/proof.rs).
