# Journal

One entry for each key decision: the problem, the options with their numbers, and the wrong guesses.

## The aim, and how near we are

- [main-job](main-job.md): the job that Weir is for, and the one number that it is measured by
- [baseline](baseline.md): what Weir is compared with, and how
- [earlier-figures](earlier-figures.md): the measurements of earlier builds
- [real-disk](real-disk.md): measurements on a real disk
- [many-machines](many-machines.md): a cluster on separate machines
- [scale-runs](scale-runs.md): the figures of every run at true size and on many machines

## Volumes

- [log-or-in-place](log-or-in-place.md): why a volume is a log of sealed extents
- [block-map](block-map.md): a map too large for memory, kept in the volume's own log
- [gateway-floors](gateway-floors.md): a volume as parts that own their state, and counts that are checked before a deletion
- [unaligned-writes](unaligned-writes.md): logging a part of a block, and filling it out later
- [large-volumes](large-volumes.md): taking over without reading the map, and what grows in a gateway's memory
- [snapshots](snapshots.md): snapshots and clones as a tree of versions, in which each extent has one keeper
- [cutting-the-log](cutting-the-log.md): taking a snapshot of a busy volume without making a write wait
- [deleted-volumes](deleted-volumes.md): keeping a deleted volume for a while, renaming one in use, and quotas across cells
- [changed-blocks](changed-blocks.md): comparing two snapshots, for incremental backups
- [snapshot-runs](snapshot-runs.md): what snapshots and clones cost on real processes
- [cleaning](cleaning.md): getting back the space of overwritten blocks
- [garbage-allowance](garbage-allowance.md): how much garbage a cell can afford, and which volumes get it
- [gateway-threads](gateway-threads.md): shards under one session, and moving a volume with its clients
- [overload](overload.md): why lateness everywhere is not taken for failure
- [slow-nodes](slow-nodes.md): what clients' requests do when a node is slow
- [frozen-nodes](frozen-nodes.md): finding a frozen node by its silence, and what a rolling restart waited for
- [abandoned-writes](abandoned-writes.md): keeping a write that was given up on from landing late
- [one-writer](one-writer.md): one connection writes at a time, and attachments
- [neighbours](neighbours.md): sharing a cluster fairly, and saying where a slow request's time went
- [floods](floods.md): sharing a gateway's network and threads, by holding floods to a rate
- [hand-over](hand-over.md): an owner that is asked for its volume while it recovers it, and stalls after a partition
- [large-requests](large-requests.md): long reads and writes on a fragmented volume

## Nodes

- [node-store](node-store.md): whole pages, a journal that is compacted, and disks that fail alone
- [write-path](write-path.md): what a write costs a node, the spare page, and a journal full of a missing spindle's slots
- [destage-copies](destage-copies.md): what a large write costs a node, and destaging from memory
- [node-disk-layout](node-disk-layout.md): the store before that, with its table on flash
- [direct-io](direct-io.md): io_uring, reads against fio, and sixteen nodes on one disk
- [device-scheduler](device-scheduler.md): priority and shares on a device that is known only by its completions
- [single-disks](single-disks.md): what the cell does about a disk that dies, hangs or is drained
- [flash-policy](flash-policy.md): what goes to flash, in what size, and who keeps the heat, tried on real traces
- [flash-granules](flash-granules.md): granules that stay together, groups of granules, and what short runs cost at true size
- [rewarming](rewarming.md): bringing an absent node's hot blocks back to flash, and where slow reads come from
- [slow-reads](slow-reads.md): writes that held up reads, queues at spindles after a loss, and a pace that was misled
- [flash-layout](flash-layout.md): packed slots on aligned devices, and an index that survives a crash
- [flash-admission](flash-admission.md): the first policy, by frequency alone, which real traces overturned
- [flash-index](flash-index.md): indexing terabytes of flash in eight bytes a granule
- [busy-gateways](busy-gateways.md): when threads split and pause, and keeping their turns short
- [cache-misses](cache-misses.md): warm memory, nodes that do not preempt their gateways, and where the goals for speed stand
- [wake-ups](wake-ups.md): when a role's thread sleeps, and what waking it costs
- [event-loop](event-loop.md): a loop of our own, epoll against io_uring, and 40,000 op/s on one gateway
- [small-requests](small-requests.md): the processor time of a 4 KiB request, and much that did not lessen it

## Space and redundancy

- [placement](placement.md): choosing among unequal nodes, and admitting only what could be rebuilt
- [space-accounting](space-accounting.md): who stops first when space runs out
- [when-data-is-cold](when-data-is-cold.md): when copies become a stripe
- [squeezing](squeezing.md): getting snapshots' space back, with the bitmap stored in the pieces that it describes
- [boot-storms](boot-storms.md): two hundred clones that read their template about once
- [changing-policies](changing-policies.md): converting what is stored, shared extents too, and what will fit as stripes
- [codec](codec.md): the choice of a Reed-Solomon library
- [repair](repair.md): planning a rebuild so that no piece is stranded
- [repair-dead-links](repair-dead-links.md): repair that goes around a dead link, and a bound that is kept or withdrawn
- [repair-pace](repair-pace.md): pacing repair by what clients feel, and a bound of under six hours
- [jobs](jobs.md): which piece a job reads, and how it keeps out of clients' way
- [rebalancing](rebalancing.md): moving only what frees stranded space

## Control and operation

- [rollbacks](rollbacks.md): exposing a store that has lost its last moments
- [rollback-quorum](rollback-quorum.md): why no rollback lets two gateways serve one volume, after four patches that did not do
- [controller-owners](controller-owners.md): the controller's state as owners that guard their invariants, and what stays shared
- [metadata-store](metadata-store.md): a log of batches on etcd or a file, and failover
- [failover](failover.md): a dead gateway's lease across failovers, replacing a starved controller, and where the time after the lease goes
- [gateway-restarts](gateway-restarts.md): proving that a gateway's predecessor is dead, and keeping its port open
- [dead-links](dead-links.md): relays that only copy bytes, and a leader that gives way to one that more nodes reach
- [slow-store](slow-store.md): serving while etcd takes a second for each commit
- [cells](cells.md): growing past one controller
- [security](security.md): mutual TLS, and bounds on what a client can hold
- [monitoring](monitoring.md): metrics and a dashboard that cannot hold up a role
- [deploying](deploying.md): following the guide under systemd and libvirt, and the package
- [upgrades](upgrades.md): releases that work side by side, by writing each value in the oldest format that holds it
- [launcher](launcher.md): a whole cluster on one machine

## Finding out whether it is right

- [simulator](simulator.md): whole clusters from a seed, planted bugs, and what the hunts found
- [takeover-model](takeover-model.md): every ordering of sealing, fencing and takeover
- [checking-snapshots](checking-snapshots.md): every ordering of cuts, clones and deletions, and snapshots checked as reads
- [fuzzing](fuzzing.md): getting behind the checksums
- [audit](audit.md): an independent attempt to break each promise
- [review](review.md): the code as a newcomer reads it, and tests that were changed after they failed
- [flakes](flakes.md): tests that failed now and then, and the races behind them
