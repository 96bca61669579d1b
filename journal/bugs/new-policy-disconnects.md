# A new policy disconnected a volume's only client

An independent test of credit at ec4cb399 gave busy volumes a third copy while each answer of the store took 1.5 s. The log blamed a newer connection, though there was none.

**Cause.** An owner that has not sealed its outdated extents in 2 s must give the volume up. On such a store no owner can be that quick. A hand-over revokes the writer's permit at once, and a write that loses its permit costs its client the connection.
A long round of cleaning leads to the same hand-over on a prompt store.

**Fix.** It has two parts.

- A gateway that has just been asked to seal an outdated extent lets the writes under way end before it hands over, for up to 20 s. Later writes wait, and claim the volume again.
- While the store is slow, the leader takes neither a volume nor a credit from a gateway that is renewing, unless the credit's room is needed or its domains are wrong. The command says `change_pending` meanwhile.

**An attempt that failed.** With the first part alone, the guest stayed connected but waited for as long as the store was slow. The leader had ended its credit for the new policy, and a renewal that takes over 1.1 s brings no new one.

**Rejected on paper.** The gateway could repeat a write that a hand-over has cut short. But the first try may have been applied and read, and the repeat could then land on a later write of the same connection.

**Cost.** A takeover or a fence that meets such a hand-over waits for those writes too.

**Tests.** [`new_policies.rs`](../../crates/testing/sim/tests/scenarios/takeovers/new_policies.rs).
