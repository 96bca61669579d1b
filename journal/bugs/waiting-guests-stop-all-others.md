# Guests that wait stop the others of their gateway

**How it showed.** An independent test of the core at 7384e329 had 100 guests of one gateway wait with eight requests of 1 MiB each. Their data had 2 copies on two dead nodes, or their writes had used up the credit while the controller was down.
A volume whose data was all at hand got no answer to a read of 128 KiB until the fault had ended. Status did not name it.

**The cause.** A request that waits keeps its part of the gateway's budget. Once 512 MiB are taken, `admits_from` assures a connection only 64 KiB, and it keeps only cells apart.

**It is open.** No fix has been tried. One way is to assure each connection one request of any size, which would bound memory only by the number of connections. The other is to keep room for the volumes whose requests are ending, as is done for cells.

**The test.** `guests_that_wait_for_dead_nodes_do_not_stop_one_whose_data_is_at_hand` in `scenarios::gateways::shared_room` is expected to fail. It has 20 guests with one read of 32 MiB each. The form with an outage has no test.

Reads have since been given [some spare room](waiting-writes-held-up-others-reads.md), so that test now asks for a write too.
