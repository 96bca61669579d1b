# Monitoring
<!-- Control and operation: metrics and a dashboard that cannot hold up a role -->

A slow HTTP client must not hold up a role.
HTTP therefore has its own thread, which asks the role for a copy of its counters.
That costs an idle node under 1 MiB.

**Where HTTP runs.** A role has one thread, and a slow or hostile client must not hold it up. So HTTP has its own, and
the role only copies out its figures when asked, at most twice a second. The alternative, atomic counters shared
with that thread, would put metric types into simulated code and could not tell that the role is stuck; asking can.

Idle nodes of 4 GiB, release build, three of each kind, on a busy machine:

| | Resident, MiB | Of it anonymous | Wake-ups of the HTTP thread |
|---|---|---|---|
| No `--http` | 9.5 to 9.6 | 1.07 | |
| `--http`, never asked | 9.6 to 9.9 | 1.13 to 1.17 | 1 in 12 s, at its start |
| After five scrapes | 10.2 to 10.4 | 1.23 to 1.27 | 2 for each scrape |

That is little enough not to start the thread lazily. At the limit of 64 connections the oldest is dropped: refusing
the newest would let 64 idle sockets fail every health check.

**Latency.** A request's end is the clock reading that the lease check makes anyway, so timing adds one reading and one
increment. A forwarded request has no lease check here, and pays for two. The effect on throughput was not measured.
Buckets are fixed, four to a doubling, so that gateways and cells add up exactly. Rates are taken for each session between
two of its renewals: a window on the controller's clock would jitter by a renewal's worth at each end, and a new
controller would take a session's whole history for a burst.

**What the water level is.** The level L of the capacity bound is flat, but on Harrowgate's fleet it is 533 TB for 3
copies, far above every bar. So the line shows how high each node will stand when writes are refused: the free bytes
that admission promises, dealt out in placement's proportions. A test holds the bars to the space report. Garbage is
known only by volume, so a node's is an estimate, and the documentation says so.

**A thousand bars.** Each is under a pixel wide. Sorted by size and then by fullness they merge into a few steps, and
a node in trouble keeps a mark and its name.

**The last hour.** It could be kept by the browser, by the active controller, or in the store. The first is empty just when somebody comes to look, the second is lost
in the failover that one wants to see, and the third makes the store hold samples. So every controller and directory keeps its own, 720 points in memory.
Each point's percentiles come from the difference of two totals, so that no request falls between two points.

**Volumes.** The page gets them all, up to the busiest 10,000, and searches and sorts them itself. It gets no attachment's URI, because the page asks for no login.

**Each warning once.** A node's replacement raised four warnings, because two were given for each number of copies. They now say "2 or 3 copies". A node's only slow disk
that fails also had two.
