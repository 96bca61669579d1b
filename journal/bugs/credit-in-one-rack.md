# A credit put both copies in one rack

An independent test of the control plane at 4c34823a raised the failure domain to racks, and later stopped the controllers for 15 s. About a tenth of the new extents had both copies in one rack.

## The cause

A term inherits credits, and `end_outdated_credits` never asked whether a group's nodes still lay in distinct domains.

## The fix

It now does, so the credit is replaced at the first review. The test is `raising_the_level_ends_a_credit_that_has_two_nodes_of_a_group_in_one_domain`.

## What it cost

Each review and each renewal compares the domains within each group.

## The seconds before the credit is replaced

An independent test of credit at ec4cb399 stopped the controller 0.4 s into the revision that follows a raise, and found 7 of 102 extents in one rack.

**Cause.** The new leader went on calling the credit good until it had been replaced. That takes two seconds if it has been used, as it usually has after the restart that a raise needs. The edition in the middle of a revision also kept half of each bad group.
And status said nothing of it, so an operator could take the raise for done.

**Fix.** Every renewal shows the bad groups without room, and the gateway bars them. The other groups stay usable, so there is no gap. Status gives `failure_domain_not_raised`, with the gateway's name, until no recorded credit has such a group.

**Rejected on paper.** Taking the room out of the record would reject the notes that the gateway has made already. Calling the whole credit bad would stop writes in the next outage.

No fix can bind a gateway that never hears from the new leader. For it the raise has not happened yet, and status says so. The same goes for an extent that is open, which counts as degraded.

**Tests.** Both in [`raised_domains.rs`](../../crates/testing/sim/tests/scenarios/takeovers/raised_domains.rs) failed before.
