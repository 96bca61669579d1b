# Copies that had been given up overwrote a later backup

An independent test of the operator's tools at ab93cc0d found this. A cell went on from a backup from before its upgrade, with `recover --without`. Before the upgrade was finished again, a complete backup was taken and restored. The controller replaced it with the copy that had been given up. The nodes objected, and the advice on that objection lost volumes and writes. Twice the copy was called whole for a moment first.

**Cause.** A store of version 9 writes no copies. So the old ones stay, and all their recorders still vouch for them. The [verdict](../one-verdict-on-stores.md) asked only the recorders.

**Fix.** A copy is not whole if any node has shown a later version of its store, so a later backup goes on in its place. If there is no such backup, the copy is written to the store together with those nodes' objections, and is never validated.

**Rejected.** Keeping the mark that the copies are superseded in a restored backup would also pass over whole copies from after that backup. Preferring any backup with a higher revision would prefer one that was taken just after a restore, which has a high revision and old records.

**Cost.** Every volume is in doubt after such a restore. If only nodes that missed the giving up are running, nothing shows that their copies are outdated.

**Tests.** The two that begin with `copies_that_were_given_up` in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs).
