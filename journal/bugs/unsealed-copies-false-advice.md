# Turning TLS on together with a new store gave false advice

An independent test of the operator's tools at 4c34823a found this. `recover` blamed a missing secret for copies that had no seal at all, and after a restore status advised dismissing every node.

**Cause.** Only a store that has been used without credentials believes unsealed copies, and any label that failed was taken for one under another secret.

**Fix.** The two are told apart. `recover` and status say to turn TLS on with the former store first, or to recover without credentials if that is gone.

**Test.** `unsealed_copies_are_named_as_such_and_nobody_is_told_to_give_them_up` in [`beginnings.rs`](../../crates/roles/decisions/src/state/tests/beginnings.rs).

## Going on unaided

The cell still waited after that, since any node can forge an unsealed copy.

| Option | Verdict |
|---|---|
| An empty store believes any unsealed copy | It would hand a sealed cell to a single stolen key |
| A flag by which the operator vouches | Plain use would still stop the cell, and an operator who has lost a store would be tempted to give it |
| **Three nodes have unsealed copies of the last term that anybody has seen, and no caller has a sealed one** | Built. Credentials take a restart and so a new term, which rules out the old copies of former recorders |

The leader then has the store admit unsealed copies, as one does that has been used without credentials, until every recorder's copy is sealed.
The cost is that three stolen nodes' keys can forge the metadata of a store that has been lost, if no other node calls meanwhile. A cell with fewer than three current copies still needs the former advice.

The tests are `a_cell_that_gets_credentials_together_with_an_empty_store_is_recovered_and_then_believes_no_unsealed_copy`, on real processes, and `unsealed_copies_are_believed_only_if_three_nodes_have_current_ones_and_none_has_a_sealed_one`.
