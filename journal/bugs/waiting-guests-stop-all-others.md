# Guests that wait stop the others of their gateway

**How it showed.** An independent test of the core at 7384e329 had 100 guests of one gateway wait with eight requests of 1 MiB each. Their data had 2 copies on two dead nodes, or their writes had used up the credit while the controller was down.
A volume whose data was all at hand got no answer to a read of 128 KiB until the fault had ended. Status did not name it.

**The cause.** A request that waits keeps its part of the gateway's budget. Once 512 MiB are taken, `admits_from` assures a connection only 64 KiB, and it keeps only cells apart.

**The fix.** Nobody can tell beforehand which request will wait, so the rule does not try. Once 256 MiB are taken, a quiet principal may add a request only while it holds less than a 128th of what is left below 768 MiB, and only one of at most an eighth of that.
Each guest that waits thus leaves most of the rest for the next. The old rule gave each the same, until nothing was left. Requests that other gateways forward follow the same rule.

**Other options.** To assure each connection one request of any size would bound memory only by the number of connections. Room for the volumes whose requests are ending is no help to one that has been idle, and a capped volume's requests end too. Neither was built.

**The cost.** With over a hundred guests that wait, a gateway can hold up to 256 MiB more than before. Beside them, a request of over 28 MiB still waits, and a guest has 1 to 4 MiB under way.
By calculation, it takes about 300 guests that wait with requests of 1 MiB before another's of that size waits, and smaller ones then still go on.

**The tests,** in `scenarios::gateways::shared_room`, are `guests_that_wait_for_dead_nodes_do_not_stop_one_whose_data_is_at_hand` and `two_hundred_guests_that_wait_for_their_caps_leave_room_for_another`. The form with an outage has no test.
