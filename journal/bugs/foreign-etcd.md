# A named process led the store of another cluster

**How it showed.** An independent tester of the fixes found it on real processes. Another cluster's etcd had taken the address of a controller's or a directory's store. The process stood by there and won an election.
A controller then held the other cell up for good, and a directory created a volume in the other cluster.

**Cause.** Nothing in the store said whose it was.

**Fix.** A takeover by a process with a name writes that name into a shared store that has none, in the same transaction. A process with another name does not follow or lead the store, and says why in its log and its
readiness. Backups and restores check it too. The key sorts after those of the history, so release 0.1.0 never meets it, and it needs no new version.

**Test.** `a_process_with_a_name_neither_leads_nor_copies_nor_overwrites_the_store_of_another_cluster` in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs).

**Cost.** One more read in each of a standby's polls. Renaming a cluster takes deleting that key. A store that no named process has led is not covered.

**Rejected.** Asking the present leader for its name: it may be down. A record within the history: it would wait for version 9, and a backup would carry it into a cluster with another name.
