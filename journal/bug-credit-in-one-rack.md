# A credit put both copies in one rack

An independent test of the control plane at 4c34823a raised the failure domain to racks, and later stopped the controllers for 15 s. About a tenth of the new extents had both copies in one rack.

## The cause

A term inherits credits, and `end_outdated_credits` never asked whether a group's nodes still lay in distinct domains.

## The fix

It now does, so the credit is replaced at the first review. The test is `raising_the_level_ends_a_credit_that_has_two_nodes_of_a_group_in_one_domain`.

## What it cost

Each review builds a small set for each group. An outage that begins in the seconds before that review can still use the old credit, as it can the extents that are open. The next leader moves those pieces apart.
