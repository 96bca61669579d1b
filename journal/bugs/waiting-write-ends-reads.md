# One waiting write ended a Linux host's reads

An independent test of the protocols found this at 4c34823a. With the controller away, a first write waited, as it must. After 30 s Linux tore the path down, 30 s later the standby too, and it could not connect again.
A backlog under a cap, or 24 discards of 255 ranges, reached that time-out with no fault.

**Cause.** A gateway let a command wait without limit.

**What Linux does,** by the sources of 6.1. `nvme_tcp_timeout` ends the whole controller. With multipath, `nvme_failover_req` makes a new request of one that got a path error, with new time and new retries. Only such a host reads the log of path states, which is how a gateway knows it.

**Fix.** `front/nvme/ledger.rs` has every command that is owed, and sends it back before it is 30 s old:

| The command | What happens |
|---|---|
| Has begun, and is 25 s old | It is sent back, and goes on as an orphan. No write begins on that path until the orphaned writes have ended, and reads may use their room. The repeat of an orphaned read is held |
| Is held | It is sent back after 25 s, or when what it was held for is over |
| Lies in a socket, behind one that lacks room | Once a queue has been behind for 12 s, it is read to its end, its data is dropped, and all is sent back |

Under a cap, discards of several ranges also go one after another. A command that has begun is left to time out if the volume has no cap, a controller answers and there is a standby, since that is how a host escapes a fault that its gateway has not noticed.

**Rejected.** To cancel a write that has begun needs every wait to notice that, and a reopening afterwards, which needs a controller. To raise `nvme_core.io_timeout` leaves the defaults wrong. To call the path inaccessible stops its reads.

**Cost.** Each command has an entry in a map. A backlog of over 12 s crosses the network again every 12 s. A single command that always needs 25 to 30 s, under a tiny cap, used to end and now never does, like a longer one. Linux does not repeat a read-ahead that is sent back, and logs it.

**What is left.** A host without multipath counts each path error as one of five retries, so it would get EIO after 150 s. It is left to time out, and its reads stop until it can connect again.

**Tests,** in the simulator's `gateways::linux_hosts`: `reads_go_on_without_controllers_however_long_writes_wait`, `no_command_times_out_behind_a_backlog_that_a_cap_takes_minutes_to_serve`,
`discards_of_many_ranges_end_one_after_another_under_a_cap` and `a_write_that_has_been_sent_back_does_not_land_on_later_ones_of_either_path`. `a_waiting_write_does_not_cost_a_host_without_multipath_its_path` is expected to fail.

## An orphan could end its gateway

An independent test of NVMe hosts at 25b7263e found this. A command past the volume's end waited for room under a cap, with only the 16 KiB of a refusal reserved. A growth made it valid, and it began under that reservation.
When it was sent back, the room of its full size was set aside, and the budget's count overflowed. The ledger now notes what was really reserved.
The test is `a_command_that_a_growth_has_made_valid_while_it_waited_can_be_sent_back`.

That test of hosts also saw a backlog of 20 s lose about a tenth of its cap, and once 28%, to commands that were carried out twice. By reading, an orphan's error is dropped, so a refusal that always took over 25 s would never reach the host.

## Why a host without multipath has no safe fix

A write that needs a controller cannot be confirmed, for as long as the outage lasts. Within 30 s a gateway can do only these things with it:

| The gateway | Linux, by `nvme_decide_disposition` and `nvme_retry_req` |
|---|---|
| Completes it with any error | Counts a retry, and gives its user EIO at the sixth. Only a request with `REQ_NVME_MPATH` gets new retries |
| Does so, and asks for a delay | The same, but later. The write then also waits out that delay when the outage is over |
| Lets it time out, and lets the host connect again | Counts a retry, and sends the write again, so EIO comes after six rounds |
| Lets it time out, and keeps the host out | Counts one retry, and holds all requests for as long as it takes |

So a write waits without bound only while the path is down, and reads share that path. Every other choice trades a pause for an error, which makes a guest's file system read-only.
To spend only some retries would keep the reads for a minute longer. But a repeat does not say how many it has had, and the reopening after the outage needs one too.
