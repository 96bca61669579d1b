# A read in line was not woken when it could have left

**Found by** an independent check of the work on speed, by reading.

**How it showed.** A read of one NVMe queue waited behind a write of another, although the gateway had become full and [spare room](waiting-writes-held-up-others-reads.md) was free.

**The cause.** A read may leave its line while the shared budgets are short. It waited for that on its own connection's signal, which only that connection's requests raise.

**The fix.** A read that has room of its own waits on the gateway's signal, and whoever makes the budgets short raises that.

**The cost.** Each request reads two more counters.

**The test** is `a_read_that_waits_behind_another_queue_takes_spare_room_once_the_gateway_is_full` in `scenarios::gateways::shared_room`.
