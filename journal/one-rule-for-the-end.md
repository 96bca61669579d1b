# One function decides where a log ends
<!-- Volumes: one function decides where a log ends -->

**The problem.** An independent review counted six rules for a log's end. The gateway's takeover and the controller's rescue each combined them in an order of their own, and the model called only three.
A copy's answer was four booleans, of whose 16 combinations few mean anything.

**The change.** `weir_core::log_end::decide` takes the answers and returns `End`, `Wait` or `NeedsOperator`, from one `match` of five rows. The wire's booleans become two enums as they arrive: how far a copy is trusted, and when
it is believed after a restore. Two answers now count for less. One that claims to be authoritative but not intact proves nothing, and neither does one that does not say whether it is sealed.

| Option | Why not |
|---|---|
| Pass in whether the silent nodes are lost | The callers begin to time that wait only once two intact copies have answered, so they would call twice. `Wait` carries the end that holds afterwards |
| Pass in whether the extent is signed | Both callers need the shortest and the longest end, since they keep only what lies between and can be read |
| One enum for both questions | It would have seven variants, most of which matter only after a restore |

**What the model checks now.** `Takeover` has two more steps: keeping the signed tail, and cutting at a slot that no copy supplies. Cutting anywhere is a new planted flaw, and loses acknowledged writes.
A restore and a lying node change only the answers, and not the order of events. So [`log_end.rs`](../crates/testing/model/tests/log_end.rs) goes through every combination of what two or three copies can answer then,
and shows that each of the two rules is enough, and is needed.

## Tests that were replaced

The unit tests moved with the rule, and now compare the whole decision.

| Old | New | Reason |
|---|---|---|
| `one_authoritative_copy_is_enough` | `one_authoritative_copy_is_enough_to_end_a_log` | The name |
| `one_restarted_node_proves_no_end_after_a_restore_before_an_upgrade_is_finished`, expected to fail | A case of `after_a_restore_one_restarted_node_proves_where_an_extent_ends_only_if_its_piece_is_sealed` | It passes now |
