# A restore overwrote whole copies in a cell that had once been moved

An independent test of the operator's tools at 4c34823a found this. A cell was moved to etcd under 0.1.0, which has no `finish-restore`, and upgraded twice. When etcd was lost and the last backup restored, that backup replaced the nodes' whole copies, and a volume and a write were gone. In such a cell `recover --without` on an old store also doubted nothing, and older bytes were served.

**Cause.** One fact, that a restore is unfinished, stood for two others: that the operator is trying backups, and that the store has only just been restored. Status warned of it only while old pieces were kept.

**Fix.** [One function](../one-verdict-on-stores.md) now decides. A backup is another try only if it was taken before the copy's restore, and an operator chose that restore. A store that goes on without copies is always restored afresh, which doubts every volume. Status warns of every unfinished restore, and gives the command.

**Rejected.** The test proposed to ask only whether this release began the trial. Then a cell that went on from `recover --without`, and was never finished, would still have lost a day's writes to its next nightly backup.

**Cost.** A backup that goes on without any copy skips its counters twice. At first the second restore also forgot which file was being tried, and a real test of `metadata backup` caught that.

**Tests.** The first two in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs).
