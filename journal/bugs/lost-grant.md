# A gateway went on reading a volume whose grant had been lost with the store

A leader that [runs ahead](../recorders.md) grants volumes that too few recorders have saved. If its store is then lost, the recovered one still has the former owner.
The grace period waited out the new owner's lease, and then renewed it, since the session was in the store and no renewal said which volumes it served. The former owner wrote, and the new one read older bytes.

It was found by reasoning, while working out which sessions may be on [a roll](../leases-on-nodes.md). The scenario that was meant to cover it cut the reader off from the controllers, so its lease was never renewed.
That scenario also left the former owner within reach, so its reader only forwarded and nothing was granted. The first version of the new scenario had the same flaw, and passed. With the owner frozen it failed in its first seed.

| Option | Verdict |
|---|---|
| Grant nothing that is not saved | Four nodes with 3 copies would serve no takeover with two dead |
| Each gateway lists its epochs to every new leader | Every failover pays a round trip more before any lease |
| A gateway with an unsaved grant ends its session at any failover | A cell that runs ahead for hours would drop its clients at each |
| **The gateway names the grant's version in its renewals** | A store that lacks it says that the session has ended. It costs nothing while changes are saved |

The version cannot be shown as others are, since the gateway would then refuse the recovered store for good. The gateway uses the grant only once a renewal that names it has been answered.
Otherwise one that was frozen between the two could get a whole lease from the next leader first. That adds up to 0.8 s to a takeover while the leader runs ahead.

The test is `a_grant_that_was_lost_with_the_store_gets_no_lease_again`.
