# A shared volume gave EIO to Linux without native multipath

An independent test of the protocols found this at 4c34823a. Two hosts overwrote each other's blocks, and got up to 19 errors in 40 s, or in some runs none. With 64 writes in flight and a third, quicker writer, five runs of five logged over 150.

**Cause.** Each conflict has the session reopened, and every reopening sent all held writes back. Without multipath, `nvme_decide_disposition` counts that as a retry, and allows five. A write that was held behind a refused one got no place at the owner, so it could lose again and again.

**Fix.** A host that has not read the log of path states before its first I/O queue has no multipath. On a shared volume its writes keep their data and their room, and are tried again after the probe. That is as safe as reading them from the socket then.
A forwarded write whose first attempt may have been applied is still sent back. It used to have the error of one that was certainly not, and now has its own.

To keep the writes of every host was rejected, since a standby would then take the attachment back from the gateway that its host has just returned to.

The fix was undone for a while, since a fuzzer read older bytes more often with it. That was [the fuzzer's own fault](older-bytes-under-nvme-fuzzing.md).

**Cost.** Such a host's waiting writes take room, within the session's bound.

**Test.** `gateways::linux_hosts::hosts_without_multipath_that_overwrite_each_others_blocks_use_up_no_retries`. Three in ten of the random seeds' hosts now lack multipath.

## After a reconnect

An independent test of the clients at c910624c restarted such a host's gateway beside a busy neighbour. No write ended for three minutes, and then came EIO.

**Cause.** `nvme_tcp_configure_io_queues` sends the old commands and waits 30 s for them. Only then does `nvme_start_ctrl` ask for events. So a write that conflicted waited for a probe that could not be answered.

**Fix.** Those writes no longer conflict. When the host asks for its first I/O queue, the owner holds the whole volume for it, and the session is opened again. That needs no probe, since no write can have been sent.
The hold ends when the host asks for events. Hosts that come back together take turns. The rule that keeps late writes out has not changed.

**An attempt that failed.** We first sent one refused write back as a probe, and took the next command with its tag as the answer. That passed in the simulator, and hung on Linux 6.1: under `mq-deadline` a repeat gets a new tag.
Nothing else tells a repeat from an equal write that was given up. It also used up retries.

**Cost.** Whenever such a host connects, the volume's other writers wait until it is live, for 2 s at most. That takes one more lookup, and the new call `HoldVolume`.

**What is left.** The host still loses 30 s and one retry if the hold lapses first, if the owner changes just then, or if an ordinary volume needs a reopening at that moment. An owner of 0.3.0 holds nothing.

**Tests.** `the_old_writes_of_hosts_that_connect_again_*` in `gateways::linux_hosts`, and `writes_that_a_host_gave_up_while_it_was_connecting_again_do_not_land`.

## When the gateway stops

With that mended, the same scene showed another cause on a loaded machine, in 4 runs of 4. A gateway that stopped in order closed the I/O queues first. Linux 6.1 sent a command six times into the closed socket before its recovery had stopped the queue, and gave EIO.

For such a host the gateway now closes only the admin queue, and waits up to 0.7 s for it to close the others. A gateway that is killed cannot do that, so only native multipath is safe from it.
The test is `a_gateway_that_stops_lets_a_host_without_multipath_close_its_io_queues_itself_for_a_while`.

## Holds starved the other writers

An independent test of that fix at d50c1057 had four such hosts connect again and again. A write to a block that nobody else touched waited for 41 s, since each later hold went ahead of it.
Only one attachment now has the whole volume at a time, and it is free for 20 ms before the next. The test is `a_volume_is_free_for_a_moment_between_two_holds`.
At first whoever asked first then got it, and a further test at f207e82e had a host passed over until it was disconnected. They now wait in a line that holds up no write, as `those_who_wait_for_a_volume_get_it_in_order` shows.
