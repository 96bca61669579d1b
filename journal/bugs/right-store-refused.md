# After a wrong store, the right one was refused (M9)

**How it showed.** An independent review restarted a gateway while an old store was being refused. With the right store back, the cell refused that one for good.

**Cause.** Any store handed out its metadata version, and whoever had seen nothing newer kept it. The right store does not have that term in its history, so it took itself for a rollback. Nodes that knew no better did the same as the gateway.

**Fix.** A store gives no lasting version before it has been validated. A renewal returns the version that the gateway sent, and a gateway takes its first from a grant. A reply to a heartbeat is marked as provisional, and the
node only echoes its version, which the leader needs in order to know that a heartbeat is fresh. No node is called meanwhile.

**Tests.** `a_gateway_that_starts_beside_a_wrong_store_accepts_the_right_one` and `nodes_that_knew_no_better_than_an_old_store_accept_the_right_one`.

**Cost.** The heartbeat and its reply each have a new field, so the nodes' part takes effect at `weir upgrade finish`. A new leader renews no lease and takes no inventory before its store is validated.

**What failed.** Withholding versions again after each outage of the store made leases lapse when it kept going away. Nodes hold that term's versions already, so a term that has once been validated goes on giving them.

**An independent review** started a gateway of 0.1.0 beside an old store. That release keeps the version of any renewal, so its first is now not answered before the store is validated
(`a_gateway_of_version_8_that_starts_beside_an_old_store_accepts_the_right_one`). Another repeated that with real gateways and nodes of 0.1.0, beside an old store and an empty one, and found nothing.

## What is left

A store is validated while a node or a gateway that has seen a little more is away. It must be, or one dead node would stop the cell. When they return, both stores are refused
until the one that has served is restored, and status says that it has served. An expected failure shows this. Writes could be lost too, until [extents were saved before use](unsaved-extents.md). Now it only stops the cell.

Neither way of going on unasked is safe.

- The former store cannot be accepted, since it lacks what the other has acknowledged and confirmed since.
- The late node cannot be overruled. A node must save a version before anybody knows whether a quorum will. So one that alone has saved it looks exactly like the last witness of a confirmed change, whose other witnesses were forgotten or
  [have gone back](late-witnesses.md#what-cannot-be-fixed). Overruling it would turn that stop into a silent loss. For the same reason it does not help to spread only the versions that a quorum has saved.

One way is left, which has not been tried. A term that was validated by nodes that had not restarted, with nobody forgotten, knows that none of them had gone back. It could record that, and overrule whoever comes late from
the history that it left. Nodes and gateways would have to give up a version that they hold, which nothing lets them do today. It would not help after a blackout, and would end only a stop that loses nothing.
