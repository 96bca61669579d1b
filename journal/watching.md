# Watching what guests do not notice
<!-- Control and operation: standbys, slow disks, counting for each volume, bursts, and the trend of space -->

An independent trial of 0.2.0 was told "Healthy" while a guest's gateway was frozen, while both standbys and two of five etcd members were dead, and while a
node's disks took 3 s. A typo in the standbys' addresses stopped the cell at its first failover. A node that could not reach its controller logged nothing. No metric had a
volume or a tenant, and a cell at 88% gave no warning although one loss stopped its writes. Only the figures under "What it costs" were measured. The rest was argued.

## How the leader knows that a standby is missing

| Option | Verdict |
|---|---|
| Store a list of controllers | It needs a command to forget one, and shows nothing of a typo on a node |
| Compare each standby's count of greetings with the leader's | The counts exist already. But a dead standby reports nothing, gateways send no greetings, and a count names nobody |
| Have `weir status` ask each address that it was given | The dashboard and the alerts would not have it, and the operator's list is not the nodes' |
| **Every process tries each address that it has, and reports to the leader** | Chosen. It tests the very path that a failover needs, and stores nothing |

Standbys report too, which shows one that is in nobody's list. The price is that a retired controller is warned of until each machine's flags have lost it.
The reports are made by the binary and not by the roles, so the simulator's seeds are as they were. No decision rests on them.

etcd tells its quota by gRPC only from 3.6. Assuming the 4 GiB of Weir's flags would never warn for a member that has another, so the quota is read from its metrics page.

## Slow disks

Busy time per request is already measured, but a disk that takes a second for each of 32 requests at once shows 30 ms. So the mean time at the device is used. Comparing with the
median alone would name the one busy spindle among idle ones, hence the floors. The watchdog's read of an idle disk, every 5 s, makes it work without load.

## Counting for each volume

| Option | Verdict |
|---|---|
| Each gateway exports its own volumes | A thousand more targets, a new series at each move, and space is known only to the controller |
| Totals since the volume's epoch, in each renewal | A new leader cannot tell what the last has counted, and the last second of each epoch is lost. Epochs end whenever a volume changes threads |
| The rates of `weir top`, times the interval | A renewal that is lost or repeated is counted never or twice |
| **Numbered batches of differences, repeated until answered** | Chosen. The sums come from the window that `weir top` fills already, so a request costs nothing new |

A histogram for each volume would be dozens of series more. The sum of the times and the count of slow requests answer "was my VM slow last night?" with four.

Only the owner knows how long a request has waited for its cap, and latency was taken at the client's gateway. Sending the wait back with each answer would change the forwarding of
every request. Instead the owner times a capped volume's requests, which leaves out the hop for those that are forwarded.

## Default caps and bursts

Copying the defaults when a volume is created would leave the old ones as they were. Adding them to each message that carries a volume has many places to forget.
So the controller keeps a copy in the volume's record, and compares all of them once a second and at each grant, whichever way a volume came to its tenant.

A grant empties the buckets, or a tenant could get a new burst by changing gateways. But then a guest would have no burst when it boots, which is what bursts are for. So
the grant says how long the volume has rested.

## The trend

Prometheus could predict this, but status would not have it, and a sum over changing controllers is easy to get wrong. Free space jumps when nodes come and go, so the live raw
bytes are sampled instead. A straight line through them takes one import for a trend. The slower of the two halves of the window does not, and also ignores a nightly rise and fall.

The warning of a loss asked only whether the headroom would still hold. At 88% it did, but nothing was left above the reserves. It now asks what would be writable.

## Reservations

In the trial one tenant filled the cell within its quota, and 2 s later another tenant's guest paused, because it had last night's snapshot.

| Option | Verdict |
|---|---|
| Count snapshots and stored bytes against quotas | It bounds one tenant, but the quotas of a thin cell add up to more than it has, so it promises nobody anything |
| Open the reserved room as extents in advance | Open extents pin nodes, and cannot be repaired or moved |
| Give each volume its own write admission | Every gateway would have to hear of each, and the waits for idle extents and for squeezing would be needed twice |
| **Raise the floor of new data by what is reserved and unused** | Chosen. Conversions are promised their room in the same way, and gateways need no change |

A gateway in a full cell asks the controller before each extent for new blocks. A volume within its reservation is simply told yes, down to the floor for overwrites.

The controller sees no blocks. What a volume held at its last checkpoint lags by as much as it writes between two, so its use is taken from the slots of the extents
that it keeps, less its garbage. Raw bytes would not do: a volume that is fully written and striped would keep half of its reservation for ever. The garbage is in raw bytes, though,
so the figure is an estimate. A volume that has reserved its whole size does not depend on it, since it cannot hold more.

## The wait for encoding

It began again with each controller, so with a wait of 20 s and a restart every 14 s nothing was encoded. The time of day would need controllers to agree on it. Dating extents by their
pieces' identifiers needs no field, but gives the time of opening, and would encode young data early. So each extent records its seal by a clock that the cell keeps in its store.
A failover loses the time since that was saved, which is a sixteenth of the wait at most, or a second, and can only make the wait longer.

The queue was ordered by the time of the seal. A machine that has just booted cannot express a time before that, and would have taken every extent for cold. It now has the time at which each goes cold.

## What it costs

A local cell had 3,000 volumes of 100 tenants, six nodes on files in memory and two gateways. It ran on eight cores of a busy machine, at 10,000 op/s with 90% reads.
Eight runs of 8 s had a scrape and a `weir status` every 2 s, and eight runs between them had neither.

| | Median | Worst |
|---|---|---|
| A scrape of 50,000 lines and 3.7 MB, 40 times | 23 ms | 49 ms |
| `weir status`, 40 times | 13 ms | 42 ms |
| Read p99 with them | 6.3 ms | 27.6 ms |
| Read p99 without | 6.2 ms | 18.4 ms |

Two earlier series of three pairs were swamped by the machine's other work: p99 ran from 7 to 180 ms with scrapes, and from 6 to 197 ms without. Their slowest scrape took 81 ms.
In all three series the volumes' reads, the tenants' and the cell's own counter had exactly the same sum.

A capped volume misses the batched path, and default caps make every volume one. With 32 volumes and a cap that was never reached, the gateway spent 17.1, 17.2 and 14.3 µs on a
request, against 18.5, 13.2 and 14.5 µs without. That is within the noise, so the path was left as it is. A quiet machine may show a difference.

## What went wrong

Reading etcd's quota shakes hands with each member, and the endpoint remembers every certificate of etcd that it meets. The task that looks for renewals slept for ten minutes
after a good one, so a due certificate that only the new connection had met stayed in status. That task now looks again as soon as the member is due, whoever has found that.

The first version of the missing gateway's warning said that guests wait, although an attachment may have a second gateway. That case is now a ticket of its own.

## Finer rules of the warnings and metrics

This is the detail behind [the manual's page](../docs/guide/monitoring.md), as it stood at release 0.4.0.

A **node** is ready once its inventory has been checked, while its disks work and a controller has welcomed it in
the last 10 s. A **gateway** is ready while it has a lease, in any cell. A **controller** or **directory** is ready
while it is active, or stands by and keeps up with its store.

A member of etcd that hangs is named by status and an alert, but is not killed, since it may be compacting its file.

| [Code](../docs/reference/codes.md) | How it is found |
|---|---|
| `standby_down`, `standby_unfit`, `standby_unreached` | Every 5 s, each node, gateway and directory process tries every controller that it has an address for, and tells the active one. A gateway tries the directory's processes too |
| `etcd_member_down`, `etcd_nearly_full` | Each controller and directory process asks every member in its `--etcd` as often. A member that the flag leaves out is named too |
| `gateway_missing`, `spare_gateway_missing`, `migration_gateway_missing` | A volume is attached at a gateway that has no lease. The second is given if another of the attachment's gateways has one, and the third if the other end of a migration has a client. With several cells, it must also have had clients when it fell silent or was stopped, since an idle gateway leaves a cell |
| `disk_slow` | For 30 s, a disk's requests have taken five times the median of its tier, and at least 250 ms, or 15 ms on flash. From 0.9 s it is slow whatever the others take |
| `node_late` | Gateways go around a node that answers later than the others |

`volumes_slow` names the volumes that have missed the goal for ten seconds, and [what they wait for](../docs/guide/monitoring.md#slow-requests). The goal is that 99% of reads and 95% of writes take under 10 ms.
It is given only while the whole cell misses that, or a gateway [holds a volume back](../docs/design/volumes.md#sharing-a-gateway). Capped volumes and large requests do not count.

| Warning | Comes | Alert |
|---|---|---|
| `filling_up` | When the data's growth would fill the cell within six weeks. That takes four days of history. A day's trend is believed for a week ahead, and that of two hours for a day. One import is no trend | A ticket |

The cell keeps its own record of growth, so a failover does not lose it. Gateways that still run tell a new leader of the writes that they have refused. A gateway logs a volume's refused writes once a minute, and
`weir_gateway_refused_writes_total` counts them.

The upper parts depend on how many copies new data will have, so there is a switch. A node that is lost or
draining is an outline, filled with what has yet to be made again elsewhere. With many nodes the bars merge into one
step for each size, fullest first, and those in trouble keep a mark.

**The last hour** plots the p99 of reads and writes, and the data that lacks its redundancy, with a point for every 5 s. Each controller and directory keeps
its own record in memory, standbys too, so a failover leaves only a gap and a restart loses only that process's. Use Prometheus for more.

**Volumes** are listed busiest first, with their load and latency as in `weir top`, their attachment and their snapshots. Click a heading to sort, or search by
volume, tenant, gateway or origin. `/?volume=NAME` opens the page with that search. Of more than 10,000 volumes, only the busiest are sent.

| Names | From | Hold |
|---|---|---|
| `weir_ready`, `weir_process_info` | All | Readiness, role, name and release |
| `weir_process_version` | All | The [version](../docs/guide/upgrading.md) that its release has |
| `weir_cell_version`, `weir_cell_process_version` | Active controller | The version that is switched on, and the release and version of each node and gateway |
| `weir_credential_left_seconds`, `weir_credential_due` | All, with TLS | For each certificate that the process depends on, the time left and whether it is [due for renewal](../docs/guide/security.md#renewing). The active controller adds those that are due at any other process, such as an API server |
| `weir_node_*` | Nodes | Bytes written to each tier, flash hits and promotions, how busy the tiers are, and `spindle_busy_ratio` by cause, which status shows too |
| `weir_gateway_*` | Gateways | Requests and bytes, `read_` and `write_duration_seconds`, cleaning, decoded reads, `threads` |
| `weir_controller_active`, `weir_directory_active` | Those roles | 1 or 0 |
| `weir_cell_warning` | The active controller | One series for each warning of status, with its `code`, and in `about` the process that it concerns |
| `weir_cell_slow_volume` | The active controller | One series for each `volume` that status names as slow, with its `cause` |
| `weir_directory_warning` | Directories | One series for each cell that the process cannot reach or use, with the `code`, and the cell in `about` |
| `weir_cell_disk_*` | The active controller | Each disk's state, size, use, traffic, latency, and the errors that it has had since it was formatted |
| `weir_cell_deleted_volumes`, `weir_cell_deleted_raw_bytes` | The active controller | The deleted volumes that can still be brought back, and the space that they take |
| `weir_cell_*mirror*` | The active controller | [Mirrors](../docs/guide/mirrors.md), how many miss their RPO, and the longest lag |
| `weir_cell_*backup*`, `weir_cell_shipments`, `weir_cell_movers`, `weir_mover_*` | The active controller, and movers | Schedules of [backups](../docs/guide/backups.md), how many are overdue, and what is being copied |
| `weir_cell_snapshots`, `weir_cell_snapshot_*` | The active controller | How many there are, the raw space that they keep, and how much of it is held by one snapshot alone |
| `weir_cell_credit_bytes` | The active controller | How much clients could write [without a controller](../docs/design/credit.md) |
| `weir_cell_free_once_striped_bytes`, `weir_cell_converting_bytes`, `weir_cell_clear_bytes` | The active controller | About what will fit once cold data is striped, and the data that has yet to get a [new policy](../docs/guide/volumes.md#policies), or to be [encrypted](../docs/guide/security.md#encryption) |
| `weir_cell_saved_bytes`, `weir_cell_unsorted_bytes` | The active controller | What compression saves, and the data of an earlier release that has yet to be sorted |
| `weir_cell_*` | The active controller | Free, raw and degraded bytes, the redundancy bound, each node's state, and the sums of the counters and histograms above |

A tenant's counters include reads of its snapshots, and do not fall when a volume is deleted. Its space leaves out deleted volumes. The figures are up to 4 s old.
The counters begin again with each active controller, so sum their increases. A failover can lose one scrape's interval, and a gateway that stops loses its last second.
What a new tenant does in its first half second may count for the volume's former one.

HTTP has its own thread, which sleeps until somebody connects. It asks the role for its figures and its status at most twice a second,
however many clients there are. A controller or directory also takes one status every 5 s, for the last hour, and lists the volumes every 2 s while a dashboard is open.
A connection carries one request of at most 16 KiB,
and lasts at most 10 s. There are at most 64, and one more pushes out the oldest.
With 3,000 volumes, a scrape of the active controller has 3.7 MB and [takes about 25 ms](watching.md#what-it-costs). No data passes through that process.
An idle node pays about 0.1 MiB for it, and 0.7 MiB once it is being scraped.
