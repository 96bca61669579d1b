# Nodes at each other's addresses were taken for one another (L2)

**How it showed.** An independent review found it at 6ad5a2e. Nodes restarted at addresses that others had had. A takeover then dropped acknowledged writes, cleaning destroyed the data
that it moved, and reads failed with "the data has been lost".

**Cause.** No call said which node it was for. Whoever listened answered "0 slots" or "absent", or stored a piece, and the caller counted that
for the node that it meant.

**Fix.** A connection begins with its addressee: the cell's store and the node's name. Any other server rejects it before it takes a call, and
the caller sees a failed connection. That holds for the links of gateways, controllers and jobs, and end to end through a relay.

The addressee is the message of a ping, which version 8 answers without reading. So it protects each pair of upgraded processes at once. A process that still runs version 8 takes any call, and names nobody.
Only jobs must wait for version 9 to be told their nodes' names. Until then they name the store, and the controller gives a node another's
address only once that one is suspect, which has ended the jobs that write to it.

**Tests.** `cleaning_loses_nothing_when_the_nodes_come_back_at_each_others_addresses` and its neighbours in `scenarios/identities.rs`, and
`at_version_8_a_node_gets_the_address_of_another_only_once_no_job_writes_to_that_one`.

**Cost.** One small frame each way for a connection, with no wait for the answer, and a comparison for each call. `Source` and `Target` have new
fields from version 9. At version 8, a node that takes another's address waits up to 1.5 s, or 4 s after a failover.

**What failed.** An independent review tried naming the incarnation in `Fence` alone. That cured the takeover, and neither cleaning nor reads.

**An independent review** read the fix for relayed links, for jobs at version 8, and for a node that holds on to another's address, and found nothing.
