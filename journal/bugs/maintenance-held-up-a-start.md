# Two nodes in maintenance stopped a cell whose controller restarted

An independent test of the core at 7384e329 stopped two nodes in maintenance, and later the controller for 8 s. The cell had a volume with 2 copies. It then served no new client, status gave no reason, and `weir go-on` did not help.

A new leader waits while the unheard could have all copies of a write, since [they may have gone on alone](recovery-says-whole.md) after an operator gave up the rest. It counted nodes in maintenance among them, because those may have come back to record.
But only a recorder that is itself unheard can have brought that about, and the warning and the word know only of recorders. So the leader now waits only while some recorder is unheard. That leaves out a history in which every recorder was forgotten, which no other node was waited for either.

The test is `a_controller_that_hears_every_recorder_waits_for_no_node_in_maintenance`.

## Open: two dead recorders

The same test killed two of seven recorders with the controller. A volume with 3 copies then waited for `weir go-on`, which status advised, because an empty volume had 2 copies.

The tester proposed to wait only after a cold start. That would bring back the older bytes of `recorders_that_were_left_out_validate_no_older_store_by_themselves`, since the five that answer see the same in both runs.
Serving only the volumes with 3 copies would be safe for their data, but needs a store that is validated for some volumes and not for others. We did not try that.

`three_copies_are_served_unaided_beside_two_if_two_recorders_die_with_the_controller` is expected to fail.
