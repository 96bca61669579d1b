# Reads stopped if an outage began during a change of recorders

This was a known issue of 0.3.0.

**Cause.** A recorder dropped its roll as soon as it heard of a new roster, and got the next only after a further commit. A gateway also asked under one roster only, and heard of the new one at another moment than the recorders did.

**Fix.** After a change, the leader's orders **spare** the former roll, and the recorder goes on extending leases under both rosters. A gateway asks under every roster that it has heard of in the last 6 s of renewals.
The leader has the former roll dropped once a quorum has the new one and every gateway has heard. It waits for that for 1 s, or for 30 s on a slow store, and not at all if it must recall a session.

A recorder that spares a roll answers that its leases will not end. So it counts as one that has not been told yet, and the rule for dropping the old panel is as it was.
The order is the recall of a session number that nobody has. A recorder of 0.3.0 therefore drops its roll as before, and any order of a leader of 0.3.0 ends the sparing.

**The model** of the leases now lets any order spare, also that of a deposed leader. It runs the product's recorder. It held at the first run, and fails if a leader counts the answer of a recorder that spares. That search has no restart of a recorder.

**Cost.** Both panels are needed for about one commit longer, and for up to 1 s longer if a gateway has just died.

**What is left.** Nothing is spared while too few recorders can save, when an operator gives one up, or by a leader that takes over in the middle of a change.

**Test.** `reads_go_on_if_the_controllers_are_lost_in_the_middle_of_a_change_of_recorders` in [`early_outages.rs`](../../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs) tries 60 moments, and fails without the fix. The seeds with `--outages` no longer excuse such a wait, and the first 99 were clean.
