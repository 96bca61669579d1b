# A controller that was slow stayed slow

**How it showed.** It was the open part of [the storms of connections](../connection-storms.md). Our [rehearsals for 1,000 machines](../thousand-machines.md) then showed it with no guest at all: 957 gateways started, and the directory never answered again.

**The cause.** Callers did more the slower their server was, and most of what they did was a new connection with a handshake and 20 KiB of pings.

| Caller | What it did | What it does now | Test |
|---|---|---|---|
| Every gateway's report of its certificates | New connections to the directory and to cell 0 every 2 s, until both answered within 1 s | One try lasts from 4 to 60 s. With nothing due, the first comes at some time in the first minute | `a_cell_that_takes_no_report_gets_few_connections_for_it` |
| A silent link | Searched for another path every 0.5 s, and tried the direct one every second | Each pause doubles, up to 4 s. A controller that has just missed a call is not asked to relay | `controllers_that_are_all_slow_are_not_asked_to_relay_for_each_other` |
| A relay | Connected onward for every caller, also for one that had gone | Eight attempts for one address at a time | `the_callers_of_a_slow_server_cost_it_few_connections_through_a_relay` |
| A server | Greeted every connection in its backlog | Drops those whose callers have gone | `a_server_that_has_been_slow_does_no_work_for_callers_that_have_come_and_gone_meanwhile` |
| Each waiting call | Asked all controllers every 50 ms | A client's calls take turns, and all go on at the first answer | `calls_that_wait_for_a_leader_take_turns_to_ask_and_all_go_on_once_there_is_one` |
| Every gateway | Visited another cell every second | A cell's gateways make eight visits a second between them | `the_visits_that_a_controller_gets_do_not_grow_with_the_number_of_gateways` |
| A lookup that the directory had not answered in 0.5 s | Asked every cell, twice a second | Waits 0.5 s for each 48 gateways of the cluster, and until some cell has answered | `a_gateway_that_no_cell_has_answered_leaves_the_cells_in_peace_while_its_guests_wait` |

A handshake with a controller also gets 10 s and not 4, since one that is given up wastes its place in the queue.
The tests of the relay, the server and the visits were seen to fail without their fixes: 80 attempts against 16, 20 calls served against 1, and 720 visits against 120. The others were not run without theirs. The simulator has no processor time, so only real machines show the collapse.

**Attempts that failed.** At first a search that found a path reset the pause. Under overload any path may answer first, so links kept changing paths. We also thought of skipping the lookups in other cells while the directory is alive, but its standbys answer whether or not it has a leader.

**What it cost.**

- With the directory down, a new client of a cluster with 1,000 gateways waits 10 s where it waited 0.5 s. In a cluster of up to 48 nothing changes, unless no cell has answered its gateway yet.
- A link that dies within 10 s of a spell of slowness may be gone around up to 4 s later, and a relayed one returns to the direct path up to 4 s after that works.
- A call goes on up to a sixteenth of its wait later after an outage, and a renewal up to 0.2 s.
- A cell that lacks gateways may wait longer for one from a large cell. The renewal has a new field of version 12 for their number.
- A restarted gateway of a cluster with a directory withdraws an old warning about its certificate up to a minute later.
