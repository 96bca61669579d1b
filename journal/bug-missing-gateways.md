# Status advised forcing a healthy guest's volume, and missed a stopped gateway

Independent tests of a deployment and of the operator's tools found these at 4c34823a.

**A migration's target died.** Status said that the guest waited, and advised `attach --force`, which would have taken its disk. Every attachment was taken for a guest's.
Now, if the other end has a client, the warning is `migration_gateway_missing`, and names both commands that end a migration. Leaving out only targets was rejected: a guest that has moved and not yet written gets the same bad advice when its source dies.

**A guest's only gateway was stopped in order, with two cells.** Nothing warned. An idle gateway leaves a cell, so the warning needs a recorded use, and a stop ends those.
The controller now notes which gateways had uses when they left. Keeping the uses was rejected, since they would refuse deletions after the guest had been detached. No record can hold the note, so a failover still ends this warning.

**Tests.** In `real::spares` they are `a_guest_is_not_said_to_wait_when_the_target_of_its_migration_dies` and `a_gateway_that_is_stopped_under_its_guest_is_named_among_several_cells`.
