# One rotten object stopped a volume's backups for good

**Who found it.** An independent test of backups at 7384e329, with one bit flipped on a MinIO server's disk.

**How it showed.** The server broke off its answer. `verify` never ended, and neither did the backup whose turn it was to compare that section.

**Cause.** Every error of a bucket was a passing one. Only bytes that arrived and failed to open counted as damage.

**Fix.** A bucket says whether it was unavailable or has refused. An object that is refused eight times, while the label can be read after each, is damaged.

**Rejected.** Counting every error so. A time-out on a slow link or a 503 for a part of a bucket would then give a hydrating guest errors, where it should wait. So a server that reports rot with 503 is still tried for ever.

**Test.** `a_pack_that_gives_an_error_for_good_is_damaged_and_holds_up_no_backup` in [`damage.rs`](../../crates/testing/sim/tests/scenarios/backups/damage.rs).
