# Deleting one backup destroyed another, after one failed `stat`, one 404 or a list that lagged

**Who found it.** An independent test of assumptions about outside things, at 7384e329.

**How it showed.** The deletion succeeded, the other backup was still listed, and none of its packs was left. With OpenStack Swift and one container server that had been down, 3 or 4 of 12 verified backups were destroyed.

**Cause.** The sweep took a table or a pin that was not listed, or not found, for a deleted one. The library drops a folder's entry at any error of `stat`, and calls every 404 "not found".
The same mistake was at a backup's end: if the entry that it had just created was not found, it deleted itself.

**Fix.** [The roll](../proof-in-a-bucket.md), which also has the rejected options and the cost. Folders are listed by our own code, which fails at an error. Of S3's 404s only `NoSuchKey` means an absence.

**Still open.** A backup of 0.4.0 that no list ever shows, neither by its table nor by its entry, is not safe. Nothing else leads to it.

**Tests.** [`proof.rs`](../../crates/testing/sim/tests/scenarios/backups/proof.rs), [`buckets.rs`](../../crates/weir/tests/real/backups/buckets.rs), the stored bucket of 0.4.0 in [the mover's tests](../../crates/roles/mover/src/vault/tests.rs), and the seeds of `--buckets`.
