# Status advised forcing a healthy guest's volume, and missed a stopped gateway

Independent tests of a deployment and of the operator's tools found these at 4c34823a.

**A migration's target died.** Status said that the guest waited, and advised `attach --force`, which would have taken its disk. Every attachment was taken for a guest's.
Now, if the other end has a client, the warning is `migration_gateway_missing`, and names both commands that end a migration. Leaving out only targets was rejected: a guest that has moved and not yet written gets the same bad advice when its source dies.

**A guest's only gateway was stopped in order, with two cells.** Nothing warned. An idle gateway leaves a cell, so the warning needs a recorded use, and a stop ends those.
The same cause let a detach with `?if_unused=true` take the waiting guest's disk, with any number of cells.
A stop now keeps the uses of volumes that are attached at that gateway, as a crash does. They end with the attachment. When the gateway joins again they pass to its new session,
and such a detach is refused until the guest is back, or for 20 s. A failover cuts that wait short, since no record can hold it. A first attempt only noted the gateway's name for status, which mended neither the detach nor a failover.

**Tests.** In `real::spares` they are `a_guest_is_not_said_to_wait_when_the_target_of_its_migration_dies` and `a_gateway_that_is_stopped_under_its_guest_is_named_among_several_cells`.
The detach is in `real::api::one_step::a_guest_keeps_its_attachment_while_its_gateway_is_stopped`.

## A guest's own gateway paged nobody during a migration

An independent test of the operator's tools at 1809a7e9 found that `migration_gateway_missing` gave only a ticket. Weir cannot tell at which end the guest runs, so it must page for both.
`WeirMigrationGatewayMissing` does, and has a case in `alerts.test.yml`. The cost is a page when only an idle target has died. Its advice stays the safe one.
