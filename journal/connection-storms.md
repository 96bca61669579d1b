# Storms of connections
<!-- Control and operation: why slow controllers on 1,000 machines stayed slow, and what is still open -->

On [1,000 machines](many-machines.md#1000-machines), nine of fifteen clusters of 64 never served a guest, and neither did two starts of the whole. Rehearsals on 48 namespaces and on 48 VMs had passed.

## What was seen

| Start | Controllers for each cell | What happened |
|---|---|---|
| 64 machines, all at once, with guests waiting | 3 | The two controllers that we looked at in failed clusters had 20,000 files open, which was their limit. Those of a cluster that served had reached 4,300 to 12,400 |
| 1,000, with nodes, gateways and guests spread over 22 s | 3 | Within 40 s of the first gateways, a controller and a directory had reached the limit |
| 1,000, with guests 45 s after the start | 1, so no relays | A controller had 920 files open until the guests came, 7,000 after 5 s, and the limit after 15 s |
| 1,000, with gateways that knew only their cell's controller | 1 | It served, and no controller had more than 765 files open |

A stricken machine accepted 170 to 1,100 connections a second, and had no idle time. The controller itself got 3 to 22% of the core. The rest presumably went to the kernel and the tunnel, so a real machine would bear more.
But nothing ended a storm by itself while its guests waited, for up to three minutes.

## The cause that was mended

The third start points to it. A gateway whose directory has not answered within 0.5 s asks every cell, again and again. Each round of each lookup made new connections, and each of those begins with a ping of 10 KiB.
With eight volumes on each of 973 gateways, that is up to 15,000 connections a second for every cell. The directory waits for the cells, so it stayed slow too.

| Option | Verdict |
|---|---|
| **All lookups of a gateway share one set of connections, for as long as any is waiting** | Chosen. The connections no longer depend on the number of clients, and no timing changes |
| Ask the cells ever more seldom | Guests would wait longer whenever the directory is down |
| Keep connections to every cell open | Each controller would hold one for every gateway of the cluster, for good |

`clients_that_wait_for_slow_controllers_cost_those_no_connections_of_their_own` guards it. Before, 3 clients had 16 connections open there, and 60 had 187. The simulator has no processor time, so it cannot show the collapse itself.

## What was left open

All but the last of these have since [been mended](bugs/slow-controller-stayed-slow.md).

- **Searches for other paths feed the same loop.** A link that has been silent for 0.3 s tries both other controllers as relays, each of which connects to the slow one, and repeats that every 0.5 s. How much that added to the first two starts is not known.
  A relay could bound its attempts for each destination, and a process its searches.
- A controller accepts connections until it has no files left, though most of their callers have given up.
- Each gateway visits one other cell every second, on a new connection. That is about 110 visits a second for a cell of any large cluster.
- Most of the control traffic is the large pings, by our estimate. It was 2.6 kB/s for each node before those.

## On 64 machines again

The question is whether that one change lets 64 one-core machines start with guests waiting, which no simulator or shared machine can show. The old and the new build start in turn on the same VMs.

**It does.** In the last three starts all controllers were also paused for 8 s, from 2 s after their start. The new build was eeea3c71, which has other changes too. Every guest that was served was read back, and no answer was wrong.

| Build | Pause | Guests served, of 58 | The last after | Most files open at a controller |
|---|---|---|---|---|
| Old | None | All | 14 s | 8,940 |
| New | None | All | 7 s | 415 |
| Old | 8 s | **None** in the 40 s that they waited | | 20,000, and still over 18,000 at the end |
| New | 8 s | All | 18 s | 1,701 |
| New | 8 s | All | 17 s | 2,059 |

So searches for other paths still raise a paused controller's connections fivefold, but these went away again. 1,000 machines were not tried again. This took 7 core-hours.
