# An NVMe host's waiting writes swelled the gateway

**How it showed.** An independent test of clients at 7384e329 took a gateway from 48 MiB to 2.1 GiB within seconds, with 32 controllers of one volume. Each queue had one write whose data had been asked for, reads that used up the room, and small writes behind those.

**The cause.** Data that has been asked for has its room, and may lie behind other commands. So `take_batch` reads on while a transfer is open. It kept up to 255 capsules of 64 KiB for each queue in a backlog that no budget counted.

**The fix.** The data of a command that joins a backlog behind another counts as read ahead, as what is read from closed sockets does: 32 MiB for each principal, and 256 MiB in all. It is copied, so that it keeps no larger buffer.
Beyond that bound the data is dropped and the command is sent back. A host without multipath is disconnected instead, since it repeats a command at once, and fails it at the sixth time.

**Other options,** which were not built:

- Counting the backlog as requests under way. It would then hold the very room that its first command waits for.
- Not reading on. The data that has been asked for would never come, and its room would never be given back.

**What it costs.** Only a host that mixes data in capsules with data that is asked for gets here, and only while it lacks room. It pays one copy for each such write. Eight principals at their bound use up the gateway's,
and other such hosts are then sent back or disconnected too. The search for an NBD client's goodbye shares the bound, and waits meanwhile.

**The test.** `small_nvme_writes_in_front_of_data_that_has_been_asked_for_take_bounded_memory` in `scenarios::gateways::shared_room`. Without the fix, one controller makes the gateway keep 65 MiB. With it, the finder's script takes a gateway from 55 to 132 MiB.
