# A short pause of the controller disconnected a shared volume's only client (P50)

**How it showed.** An independent tester of the clients found it on real processes. A client connected to a shared volume that had no owner, and made its first write while the
controller or etcd was paused for 2 s. It was disconnected, because "another connection may have written the same bytes".

**The cause.** The gateway repeated its claim, and both copies were granted. It heard only of the second epoch, and took the gap for another owner.

**The fix.** A claim of a shared volume names its *claimant*, a random number that lives and dies with the gateway's memory of who has written what. The volume's record has the
*tenure*: the first of the latest epochs that have all gone to one session and claimant. A grant tells that, and the gateway sees no gap within it. That also covers a repeated claim after a
move between threads, and a failover between the two copies.

Two simpler ways were rejected. The session alone is not enough, since a gateway may forget a volume that the controller still takes it to own. And an epoch that has opened no extent may
still have answered trims of holes, on which a late write must not land.

**The tests** are `the_only_client_of_a_shared_volume_keeps_its_connection_though_its_gateway_s_claim_is_granted_twice`,
`a_tenure_goes_on_across_a_failover_but_only_for_the_same_claimant` and `epochs_that_were_granted_to_the_same_claimant_are_no_gap`.

**The cost.** `Claim`, `Grant` and the volume's record each have a new field, so the fix takes effect at `weir upgrade finish`.
