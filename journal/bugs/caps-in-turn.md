# A client that took the gateways in turn had a cap at each (P46)

**How it showed.** An independent tester of the clients found it on real processes. With one request for each connection, four gateways gave 40.6 MB/s under a cap of 10.

**The cause.** A request could put its gateway's bucket into debt. The volume then moved on, and the debt was paid off while others served.

**The fix.** A request waits for its own tokens, and a volume that is granted begins with empty buckets (`gateway/ownership/limits`). So nothing is left to carry from one gateway to the next.

**The test.** `a_cap_holds_for_a_client_that_takes_the_gateways_in_turn`.

**What it cost.** On a capped volume, a request of over a tenth of a second's worth waits even after a rest. Before, the one after it did.

**What a second tester found.** A request that was given up still waited for all before it, so an eviction timed out on a write that could never land. One that was given up while it paid left its debt to the next client.
Both now end at the hang-up and cost nothing (`requests_that_are_given_up_behind_a_cap_end_at_once_and_cost_nothing`).
