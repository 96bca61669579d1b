# Tests that did not guard what they named
<!-- Finding out whether it is right: rules that no test guarded, and tests that held only for their own seed -->

A review of 4c34823a listed rules that no test guarded, and tests that held only for their own seed. Each rule was switched off in a trial build, and a test was written until it failed there and passed on the product.
`WEIR_SEED_SHIFT=N` adds N to the seed of every simulated world, which shows whether a scenario depends on its own. None of this found a wrong answer in the product.

## Rules that had no test

| The rule | The test | Without the rule |
|---|---|---|
| An old panel of recorders is dropped only once its leases are over | `a_successor_waits_out_what_recorders_have_given_just_before_they_were_replaced` | The former owner serves older bytes |
| A read that began unsigned is repeated if its extent has been signed meanwhile | `a_read_that_began_unsigned_gives_no_false_bytes_once_all_is_signed` | False bytes were read. But see below |
| An earlier epoch is believed after two answers | `a_handshake_that_was_to_tell_the_owner_of_a_lost_epoch_ends` | The handshake does not end within 14 s |
| A repair is queued again when its checker is missed | `a_repair_begins_again_after_the_node_that_was_to_check_it_has_been_silent` | The extent stays degraded |
| A tenure outlasts a failover and a lease | `a_tenure_outlasts_a_failover_and_many_leases_but_only_for_the_same_claimant`, in the controller | A new tenure begins |
| Credits that do not fit together are made smaller | `credits_that_do_not_fit_together_are_all_made_smaller_so_that_none_is_left_out`, in the controller | Two of four get none |

The older test of a repair passed without its fix in its four seeds, and failed in only one of five further sets of four. The checker seems to have had another part in the job as a rule. In the new test, the nodes that check first are too small to get a piece.

**What is still not guarded.**

- Reads have since begun to compare unsigned pieces, and the scenario of a read that began unsigned now passes without its check. So did a form in which every copy lies, probably because such a read gives up its calls before the signing ends.
  The same check for long reads and for squeezed extents has no test either.
- No scenario fails because an earlier epoch is believed after one answer. That needs an answer which is overtaken by a later lookup's.
- `every_gateway_gets_credit_if_their_guests_start_one_after_another_on_unequal_nodes` fails only if both [its own fix](bugs/gateway-without-credit.md) and [the next](bugs/credit-strands-space.md) are off. The second took away the cause.
  With it, the first changed nothing in 37 cells of random sizes with eight gateways, or in cells that filled up before a gateway came. So no test needs the move of the largest credit by itself.

## Tests that held by luck

**Late nodes.** The three scenarios `a_hot_volume_goes_around…` failed in 2, 2 and 4 of 12 other seeds. We traced one. The log left the late node after 5 ms, but the node had the hottest blocks, and it took 0.8 s to be found late for reads.
Until then, reads of 20 ms filled the guest's window of 16. The test times a write from when it is due, so it counted that wait. Weir does not go around such a node sooner, which costs time and no answer.
Each scenario now makes each of the five largest nodes late in turn. All must meet the old limits, with the first writes timed from when they are sent. The node n2 must also meet the limit from when they are due, as before. An independent review refused to let any one of the five do, since a guest feels that wait. So this one assertion still depends on the placement.

**A forged mark.** In one seed of four, status warned of no failed check whichever node had forged the mark. The worker had compared its sources and refused the job, which status reports in another place. Every seed must now notice the forgery in one of the two ways.

**Rewarming.** The real misses of seed 6 can no longer be reproduced, so they stay untraced. Both tests of a repair that overtakes rewarming passed in seeds 2 to 81, and one of them allows no miss at all.
