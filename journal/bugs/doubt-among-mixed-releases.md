# Doubts after a restore were wrong while releases were mixed

An independent test of the operator's tools at 4c34823a found three cases. The first two come from a mark that 0.2.0 neither obeys nor clears.

**A standby of 0.2.0 served a doubted volume's older bytes.** Now the cell's record has an objection named `volumes-in-doubt` while a volume is in doubt before the finish. This release ignores it, and earlier ones stop for it. To dismiss it there accepts every loss. The cost is that such a leader serves no volume at all meanwhile, and that holds for 0.3.0 too. A record of version 10 was rejected because 0.2.0 would exit, the mark for deletion because it lapses, and a made-up lost extent because repair and drains would chase it.

**Guests got EIO at the upgrade, long after a restore under 0.2.0.** A term of version 9 now ends the doubt of a volume that has an owner or an extent from after the restore, which only 0.2.0 can have given it. If that restore has been finished too, it ends all doubts. A finished restore alone does not do, since 0.3.0 finishes one and keeps the doubts. So a volume that 0.2.0 has left no trace on may still need a needless `accept-loss`. Leaving the marks out of the restore was rejected, since a leader of 0.3.0 relies on them.

**A whole backup was doubted because a node had missed its last term.** Any other term counted as a later one. It now counts as earlier if most nodes have come further in the backup's term, since a later term would have needed one of those. Comparing revisions alone is wrong, as a store that goes back repeats them. An exact answer needs the history of terms in the backup, which is a new format.

**Tests.** `last_release.rs`, which [went with version 9](../without-version-9.md), and `a_backup_that_lacks_nothing_is_not_doubted_for_a_node_that_missed_its_last_term` in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs).

## When 0.2.0 leads first

The objection was recorded only by a leader of this release. One of 0.2.0 that came first served the backup's older bytes, which we then showed on real processes.

| Option | Verdict |
|---|---|
| The command records the objection | A cell of 0.2.0 could then not be moved with this release's command, although nothing is lost. It is done only for the backup of a store that had doubts or objections itself |
| **The command writes a history that 0.2.0 reads more strictly** | Built |

0.2.0 trusts every version below `trusted_below`, and looks any other up among the terms, from the last one back. So for a backup of version 9 that bound now ends with the backup, and a further entry gives the
revisions from there to the restore a term that nobody has seen. A node that has seen more than the backup then objects, as after any rollback, and 0.2.0 waits for enough nodes to hear of that. This release takes the bound from the
restore's own entry. It drops the recorded objections while every volume is still in doubt. No format has changed.

The cost is that 0.3.0 stops for such a backup too. The command of 0.2.0 still restores as it did.
The tests are in `last_release.rs`, and `only_an_earlier_release_refuses_what_was_seen_between_a_backup_and_its_restore`.

## A node that returns late

An independent test of the fixes for lost stores at 2acf4e48 kept a node down until the restore was finished and an earlier release led. That recorded the node's objection, and the cell stayed stopped under this release too,
which dropped objections only while every volume was in doubt.

It now also drops a node's objection once it has accepted that node's disks and all its versions, and the node shows a state between the backup and the restore. To be accepted is not enough, since a node that has lost its disks has forgotten why it objected.
The test is `a_late_objection_ends_only_if_its_node_shows_what_the_restore_has_given_up_and_no_more`.

The cell still stopped for as long as the earlier release led, and a gateway's objection needed a dismissal. That is recorded under a name that several processes may have had, such as `unknown-gateway`, so no later caller can withdraw it.

The cause of both was that the strict history outlived its purpose. Once this release has validated the store, `volumes-in-doubt` stops earlier ones for just as long as is needed. So the leader then writes the ordinary history of a restore in its place,
and nobody objects to begin with. The test is `once_a_restored_store_has_been_validated_no_late_caller_stops_an_earlier_release`.
