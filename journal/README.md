# Journal

Each key decision has an entry with the problem, the options with their numbers, and the wrong guesses.
`scripts/index-journal` writes this page.

## The aim, and how near we are

- [baseline](baseline.md): what Weir is compared with, and how
- [cost-of-the-fixes](cost-of-the-fixes.md): the main job on 0.3.0 and on the fixes since, in turn
- [earlier-figures](earlier-figures.md): the measurements of earlier builds
- [main-job](main-job.md): the job that Weir is for, and the one number that it is measured by
- [many-machines](many-machines.md): a cluster on separate machines
- [real-disk](real-disk.md): measurements on a real disk
- [scale-runs](scale-runs.md): the figures of every run at true size and on many machines
- [thousand-machines](thousand-machines.md): the try at eight cells on 1,000 machines as the guides deploy them, of which 500 could be had
- [where-the-time-goes](where-the-time-goes.md): the main job with real requests on 64 storage machines, beside its limit

## Volumes

- [abandoned-writes](abandoned-writes.md): keeping a write that was given up on from landing late
- [admission](admission.md): a backlog waits at its gateway, where it is dropped with its client, and status says why volumes are slow
- [aged-main-job](aged-main-job.md): the main job at 80% full beside a backup, its scenario, and why it still fails at the whole rate
- [backups](backups.md): the mover, the bucket's format, deleting without locks, and the pace of shipments
- [block-map](block-map.md): a map too large for memory, kept in the volume's own log
- [changed-blocks](changed-blocks.md): comparing two snapshots, for incremental backups
- [cleaning-when-full](cleaning-when-full.md): many extents at once, long runs, and pacing the writers
- [cleaning](cleaning.md): getting back the space of overwritten blocks
- [copies-as-good](copies-as-good.md): what a copy may build on, when a moving volume is given up, and what goes with it
- [crowds](crowds.md): why thousands of guests that began at once stalled, and what misses wait for
- [cutting-the-log](cutting-the-log.md): taking a snapshot of a busy volume without making a write wait
- [delay-feeds-itself](delay-feeds-itself.md): what bounds the decodes of reads that are only delayed
- [deleted-volumes](deleted-volumes.md): keeping a deleted volume for a while, renaming one in use, and quotas across cells
- [fast-tls](fast-tls.md): a cheaper signature, TLS on other threads, TLS 1.2, and what bounds one volume
- [few-busy-volumes](few-busy-volumes.md): why some loads seemed slower than in 0.3.1, flushes that took a small volume's whole log, lone reads, and a flat profile of real requests
- [floods](floods.md): sharing a gateway's network and threads, by holding floods to a rate
- [frozen-nodes](frozen-nodes.md): finding a frozen node by its silence, and what a rolling restart waited for
- [garbage-allowance](garbage-allowance.md): how much garbage a cell can afford, and which volumes get it
- [gateway-floors](gateway-floors.md): a volume as parts that own their state, and counts that are checked before a deletion
- [gateway-threads](gateway-threads.md): shards under one session, and moving a volume with its clients
- [going-around-too-much](going-around-too-much.md): so many nodes were avoided as late that the spindles of the rest were full
- [hand-over](hand-over.md): an owner that is asked for its volume while it recovers it, and stalls after a partition
- [hydration](hydration.md): instant restore and import, in which a guest runs while its blocks are fetched
- [knowing-a-source](knowing-a-source.md): how an import tells its source from any other disk, by its contents, and what can go unnoticed
- [large-requests](large-requests.md): long reads and writes on a fragmented volume
- [large-volumes](large-volumes.md): taking over without reading the map, and what grows in a gateway's memory
- [late-nodes](late-nodes.md): leaving a copy within milliseconds, and going around a node that lags behind the others
- [layout](layout.md): putting a scattered volume back in order
- [log-or-in-place](log-or-in-place.md): why a volume is a log of sealed extents
- [logs-into-stripes](logs-into-stripes.md): the roofline of a full cell, and deleting copies before they are destaged
- [mirrors](mirrors.md): copies between cells and clusters, which site may write, and the failback
- [moves](moves.md): moving a volume that has no client to another cell, and draining a cell
- [nearly-full-cells](nearly-full-cells.md): where the last room goes, and hot volumes behind a slow store
- [neighbours](neighbours.md): sharing a cluster fairly, and saying where a slow request's time went
- [nvme-hosts](nvme-hosts.md): why no NVMe host takes an attachment over from another, and how a host is recognised
- [nvme-tls](nvme-tls.md): a key for each attachment, a second library for its handshake, and a command that cost a host a path
- [nvme](nvme.md): NVMe/TCP with several paths, and why a path is closed to keep a retried write from landing late
- [one-busy-volume](one-busy-volume.md): other threads send for a full loop, prefetching, and the floors for large requests
- [one-rule-for-the-end](one-rule-for-the-end.md): one function decides where a log ends
- [one-stream](one-stream.md): reading ahead far enough to keep several spindles busy, and spreading a stream of writes
- [one-verdict-on-nodes](one-verdict-on-nodes.md): only silence or a lasting lag has a node gone around, and nothing that is costly follows from a moment's doubt
- [one-writer](one-writer.md): one connection writes at a time, and attachments
- [overload](overload.md): why lateness everywhere is not taken for failure
- [proof-in-a-bucket](proof-in-a-bucket.md): what a deletion, a backup and a reader can know of a bucket whose lists and 404s prove nothing
- [real-peak](real-peak.md): how near `real-peak` is to passing, how it got there, and what stands in the way
- [shipping](shipping.md): identities, holds and schedules of snapshots, and lists of their changes
- [silent-cut](silent-cut.md): after a node was cut off, the hottest logs were sent to the smallest nodes
- [slow-nodes](slow-nodes.md): what clients' requests do when a node is slow
- [snapshot-runs](snapshot-runs.md): what snapshots and clones cost on real processes
- [snapshots](snapshots.md): snapshots and clones as a tree of versions, in which each extent has one keeper
- [sorting-for-backups](sorting-for-backups.md): making backups of nightly snapshots fast, without copying what they share
- [taking-turns](taking-turns.md): how a leader chooses shipments and movers, how a mover shares its memory, and when it gives up
- [unaligned-writes](unaligned-writes.md): logging a part of a block, and filling it out later
- [uses-and-names](uses-and-names.md): one record of uses that only a goodbye, an eviction or a takeover ends, URIs with an anchor, and held names
- [wide-ciphers](wide-ciphers.md): what TLS, XTS and signatures cost for each byte, our own loops with VAES that were not kept, and what libraries give instead
- [wide-volumes](wide-volumes.md): memory that follows the hot blocks, and a cleaner that chased its own checkpoints
- [winning-back-peak](winning-back-peak.md): waves of tiny flushes and uneven threads, and the slow reads that are left

## Nodes

- [after-a-loss](after-a-loss.md): the slow reads after the main job's loss, traced one by one. Most waited for processors, and not for decodes
- [bulk-work-in-nodes](bulk-work-in-nodes.md): a thread for jobs, bulk bytes off the store's thread, appends that waited for compaction, and 4 GB/s from one node
- [busy-gateways](busy-gateways.md): when threads split and pause, and keeping their turns short
- [cache-misses](cache-misses.md): warm memory, nodes that do not preempt their gateways, and where the goals for speed stand
- [cost-of-small-requests](cost-of-small-requests.md): the budget of `peak-from-nodes`, records that were logged in every segment, pauses and lending as they are, and the two causes of slower large writes
- [destage-copies](destage-copies.md): what a large write costs a node, and destaging from memory
- [device-scheduler](device-scheduler.md): priority and shares on a device that is known only by its completions
- [direct-io](direct-io.md): io_uring, reads against fio, and sixteen nodes on one disk
- [disks-by-command](disks-by-command.md): only a command changes a node's disks, and none gives up last copies unasked
- [event-loop](event-loop.md): a loop of our own, epoll against io_uring, and 40,000 op/s on one gateway
- [fast-path](fast-path.md): batches, groups of writes and hot blocks in the gateway, and what each gave
- [flash-admission](flash-admission.md): the first policy, by frequency alone, which real traces overturned
- [flash-classes](flash-classes.md): who keeps a volume on flash, why its marks lapse, and what is promised
- [flash-granules](flash-granules.md): granules that stay together, groups of granules, and what short runs cost at true size
- [flash-index](flash-index.md): indexing terabytes of flash in eight bytes a granule
- [flash-layout](flash-layout.md): packed slots on aligned devices, and an index that survives a crash
- [flash-policy](flash-policy.md): what goes to flash, in what size, and who keeps the heat, tried on real traces
- [flash-wear](flash-wear.md): gathering, unread writes in the cache, and destaging in place of compaction
- [idle-memory](idle-memory.md): why an idle one counted 35 MiB, and how much of that was its own
- [misses-at-peak](misses-at-peak.md): every miss of `real-peak` by its cause, the floor, and what brought the misses nearer to it
- [node-batches](node-batches.md): one path for all reads of flash, logs that stay in the journal, threads that follow the load, and why a node costs no less
- [node-disk-layout](node-disk-layout.md): the store before that, with its table on flash
- [node-fast-path](node-fast-path.md): reads without tasks, and lending connections to other threads
- [node-store](node-store.md): whole pages, a journal that is compacted, and disks that fail alone
- [one-durable-step](one-durable-step.md): twin frames in place of the receipt, and three older holes that their tests found
- [peak-tail](peak-tail.md): slow reads and writes sorted by cause, a larger read cache, and scheduler settings that did not help
- [peak](peak.md): why reads were slow at the main job's peak, and what each remedy gave
- [reads-on-borrowed-threads](reads-on-borrowed-threads.md): why bytes should not cross cores, 4.7 GB/s and 325,000 reads a second from one node, and what is left of a node's cost in the main job
- [rewarming](rewarming.md): bringing an absent node's hot blocks back to flash, and where slow reads come from
- [second-flash-copy](second-flash-copy.md): a standing second flash copy of the hottest slots was built, spared hardly a slow read after a loss, and was taken out
- [single-disks](single-disks.md): what the cell does about a disk that dies, hangs or is drained
- [slack](slack.md): a budget for an operation, longer pauses that commits cut short, and why a backlog did not drain
- [slow-reads](slow-reads.md): writes that held up reads, queues at spindles after a loss, and a pace that was misled
- [small-requests](small-requests.md): the processor time of a 4 KiB request, and much that did not lessen it
- [spindles-after-a-loss](spindles-after-a-loss.md): what reads and writes wait for after the main job's loss when cores are spare, and destaging in order
- [turns](turns.md): one measure of load for pauses, polling and relief, one send in a turn, code on huge pages, and why requests keep their tasks
- [waiting-for-memory](waiting-for-memory.md): heaps on huge pages, prefetching, gateways that never paused, loopback TCP that was still paced, and the gateway's budget for a request
- [wake-ups](wake-ups.md): when a role's thread sleeps, and what waking it costs
- [write-path](write-path.md): what a write costs a node, the spare page, and a journal full of a missing spindle's slots

## Space and redundancy

- [boot-storms](boot-storms.md): two hundred clones that read their template about once
- [changing-policies](changing-policies.md): converting what is stored, shared extents too, and what will fit as stripes
- [cheaper-merges](cheaper-merges.md): where the main job's room and background bytes go, reading only live slots, and pacing a merge before it holds room
- [cleaning-at-version-10](cleaning-at-version-10.md): what frees garbage until an upgrade is finished, how a clone is flattened through its log, and what the tests of the conversion found
- [codec](codec.md): the choice of a Reed-Solomon library
- [cold-reads](cold-reads.md): how a name is found in a cold extent with one call to a node, and what the first design missed
- [garbage-in-stored-bytes](garbage-in-stored-bytes.md): how the garbage of compressed extents is bounded and counted, and what that costs
- [jobs](jobs.md): which piece a job reads, and how it keeps out of clients' way
- [logs-on-flash](logs-on-flash.md): why the main job's log is destaged, a profile of flushes and merges, more room for garbage, and two waits in full cells
- [lost-slots](lost-slots.md): one bad slot stopped the repair of its extent, and a lost page of the map could never be mended
- [merge-turns](merge-turns.md): fewer and longer outputs, several merges for one volume, turns by worth, and flushes only where they spare a destage
- [narrowing](narrowing.md): turning stripes back into copies when too few failure domains are left
- [placement](placement.md): choosing among unequal nodes, and admitting only what could be rebuilt
- [rebalancing](rebalancing.md): moving only what frees stranded space
- [repair-dead-links](repair-dead-links.md): repair that goes around a dead link, and a bound that is kept or withdrawn
- [repair-pace](repair-pace.md): pacing repair by what clients feel, and a bound of under six hours
- [repair-schedule](repair-schedule.md): repair spends what its bound leaves over, and no longer fills narrow links until nodes seem dead
- [repair](repair.md): planning a rebuild so that no piece is stranded
- [runs-in-the-controller](runs-in-the-controller.md): how the controller keeps outputs, asks for flushes, and keeps a full cell's promises now that cold data has indexes and may compress
- [sorted-runs](sorted-runs.md): cold data in sorted, compressed runs under names that never change: the design, its model, and what building it changed
- [space-accounting](space-accounting.md): who stops first when space runs out
- [squeezing](squeezing.md): getting snapshots' space back, with the bitmap stored in the pieces that it describes
- [when-data-is-cold](when-data-is-cold.md): when copies become a stripe

## Control and operation

- [busy-leader](busy-leader.md): why standbys deposed a busy leader, why reconnecting collapsed, and where the leader's time goes
- [cells](cells.md): growing past one controller
- [cold-starts](cold-starts.md): why a cell waits for absent nodes or an operator's word after a blackout, and what that costs
- [connection-storms](connection-storms.md): why slow controllers on 1,000 machines stayed slow, and what is still open
- [controller-owners](controller-owners.md): the controller's state as owners that guard their invariants, and what stays shared
- [credit](credit.md): gateways open extents by themselves while no controller answers
- [csi](csi.md): how Kubernetes gets volumes, when a node loses one, what may be formatted, and what has been run
- [dead-links](dead-links.md): relays that only copy bytes, and a leader that gives way to one that more nodes reach
- [deploying](deploying.md): following the guide under systemd and libvirt, and the package
- [drivers](drivers.md): how Cinder and Proxmox attach without saying why, and what has been run with their real code
- [encryption](encryption.md): a cipher for slots, a key for each volume, and a root key that cannot be lost by default
- [failover](failover.md): a dead gateway's lease across failovers, replacing a starved controller, and where the time after the lease goes
- [gateway-restarts](gateway-restarts.md): proving that a gateway's predecessor is dead, and keeping its port open
- [http-api](http-api.md): an API that passes its caller's name on, the roles, and how every request can be repeated
- [launcher](launcher.md): a whole cluster on one machine
- [leases-on-nodes](leases-on-nodes.md): recorders extend leases while no controller does, short leases, and a design for writes
- [manual](manual.md): cutting the manual from 75,000 words to under 48,000, where the rest went, and what a newcomer's walk found
- [metadata-secret](metadata-secret.md): the secret that seals the nodes' copy of the metadata, and the directory after a loss of every store
- [metadata-store](metadata-store.md): a log of batches on etcd or a file, and failover
- [monitoring](monitoring.md): metrics and a dashboard that cannot hold up a role
- [newcomer](newcomer.md): what confused a reader who had only the guides, and what was mended
- [one-verdict-on-stores](one-verdict-on-stores.md): one verdict on a store, a backup and a copy
- [preconditions](preconditions.md): why every change through the API needs the tag of an earlier answer, and what a tag is
- [recipes](recipes.md): the chores under TLS, tried with a real libvirt, and how tests run them
- [recorders](recorders.md): nodes keep a copy of the metadata, so that losing the store loses nothing
- [rollback-quorum](rollback-quorum.md): why no rollback lets two gateways serve one volume, after four patches that did not do
- [rollbacks](rollbacks.md): exposing a store that has lost its last moments
- [security](security.md): mutual TLS, and bounds on what a client can hold
- [single-threads](single-threads.md): where a busy leader's time goes, why its calls gather, and why slow nodes ran on one thread
- [slow-store](slow-store.md): serving while etcd takes a second for each commit
- [states-and-actions](states-and-actions.md): how seven partial checks became one table, and what writing it showed
- [trusted-keys](trusted-keys.md): which known holes in the keys break a promise, and what became of the leads
- [upgrades](upgrades.md): releases that work side by side, by writing each value in the oldest format that holds it
- [volume-numbers](volume-numbers.md): why a cell's volume numbers were widened, and not reused or saved
- [watching](watching.md): standbys, slow disks, counting for each volume, bursts, and the trend of space
- [without-version-9](without-version-9.md): what went when cells of version 9 did, what had to stay, and a new cell's first recorders
- [words](words.md): the words that the code and the journal use beyond the manual's glossary, and those with two meanings

## Finding out whether it is right

- [admitted-limits](admitted-limits.md): what became of each fault that 0.3.0 admitted
- [audit](audit.md): an independent attempt to break each promise
- [auditing-new-promises](auditing-new-promises.md): trials of NVMe paths, repeated calls and lost blocks, and one that proved nothing at first
- [breaking-recovery](breaking-recovery.md): lost stores together with lost disks on real processes, and the four bugs that this found
- [build-loop](build-loop.md): two profiles, one runner, and the last release's own program in the tests of upgrades
- [check-of-0.4.0](check-of-0.4.0.md): what two independent testers found in 0.4.0, what held, and what was not tried
- [check-of-merges-and-moves](check-of-merges-and-moves.md): what an independent tester found in parallel merges, classes of flash, repair's schedule, moves and upgrades, and what held
- [check-of-sorted-runs](check-of-sorted-runs.md): what an independent tester found in sorted runs, encryption and backups, what held, and which replaced tests are less strict
- [check-of-what-cannot-be-fixed](check-of-what-cannot-be-fixed.md): an independent reading of those arguments, with designs for the cases that are only choices
- [checking-snapshots](checking-snapshots.md): every ordering of cuts, clones and deletions, and snapshots checked as reads
- [checks-of-the-first-fixes](checks-of-the-first-fixes.md): what independent tests found in 0.4.0 and in the first fixes after it, what was not run, and their leads
- [checks-of-the-later-fixes](checks-of-the-later-fixes.md): what independent tests found at f40d404d and in the fixes after it, what was not run, and their leads
- [checks-of-the-work-on-speed](checks-of-the-work-on-speed.md): an independent test of the changes for speed, the new seeds, and the tests that were replaced
- [flakes](flakes.md): tests that failed now and then, and the races behind them
- [fuzzing](fuzzing.md): getting behind the checksums
- [last-check-of-0.4.0](last-check-of-0.4.0.md): the older bugs' scripts, upgrades, the last fixes, and recorded clients under faults on the last builds
- [open-at-0.3.1](open-at-0.3.1.md): leads that nobody has confirmed
- [open-at-0.4.0](open-at-0.4.0.md): seeds that fail, outside checks whose scenes have changed, and what is still to be built
- [outside-checks](outside-checks.md): the outside checks of the fixes since 0.3.0
- [promise-check](promise-check.md): each promise, and whether a real cluster kept it through faults
- [replaced-tests-0.4.0](replaced-tests-0.4.0.md): an independent review of each test that 0.4.0 changed or deleted, what had become weaker, and what was restored
- [replaced-tests](replaced-tests.md): each test that was replaced or loosened while the review's bugs were fixed, and whether it is as strict
- [review-of-lost-stores](review-of-lost-stores.md): lost stores, detaches and paged grants on real processes, and three bugs in terms and epochs
- [review](review.md): the code as a newcomer reads it, and tests that were changed after they failed
- [rooms-of-the-controller](rooms-of-the-controller.md): why the controller's decisions are a crate of their own, how its loops were cut, and what boxing its answers saves
- [rooms](rooms.md): how the crates were split, what holds their order, and why slots pass through `protect` and `reveal`
- [seeds-like-users](seeds-like-users.md): seeds with real commands and sizes, with outages, and with promised room
- [simulator-speed](simulator-speed.md): a flat profile, and what fewer copies, spare blocks and a guided build each gained
- [simulator](simulator.md): whole clusters from a seed, planted bugs, and what the hunts found
- [staying-at-version-10](staying-at-version-10.md): why the fixes of 0.3.1 have no new format
- [takeover-model](takeover-model.md): every ordering of sealing, fencing and takeover
- [tests-changed-after-f40d404d](tests-changed-after-f40d404d.md): an independent reading of each test that was changed with the fixes for room, shipments and the limits
- [tests-replaced-for-0.5.0](tests-replaced-for-0.5.0.md): whether the tests that changed after 0.4.0 are as strict as they were
- [tests-that-guard](tests-that-guard.md): rules that no test guarded, and tests that held only for their own seed
- [what-cannot-be-fixed](what-cannot-be-fixed.md): the cases of lost data and wrong answers that are left, each with its argument

## Bugs

- [A test forged new pieces when it meant to undo a forgery](bugs/a-test-forged-what-it-meant-to-mend.md)
- [A repeated abort took the running guest's disk](bugs/abort-beside-a-lingering-source.md)
- [An abort took the disk of a guest that had migrated](bugs/abort-took-the-disk-of-a-migrated-guest.md)
- [The API called absent hosts unattached](bugs/absent-hosts-had-no-attachment.md)
- [An added cell had no mover and no target](bugs/added-cell-has-no-mover.md)
- [Weir's advice let a guest have another tenant's disk imported](bugs/advice-imported-another-disk.md)
- [An instant restore hung when it was pointed at a read-only copy](bugs/again-to-a-read-only-copy.md)
- [A volume that was always on flash fell to spindles](bugs/always-on-flash-falls-to-spindles.md)
- [A printed URI reached another volume in a cluster that was built anew](bugs/anchors-repeated-in-a-new-cluster.md)
- [The API's import could never succeed](bugs/api-import-never-worked.md)
- [While a volume was being arranged, its writes stopped for up to 18 s (G11)](bugs/arranging-stops-writes.md)
- [`weir assign` misread typed lists](bugs/assign-misreads-typed-lists.md)
- [A forced attach fenced nobody, and an attach landed after its detach](bugs/attach-by-key.md)
- [After a failover, an attachment was made without NVMe](bugs/attachment-without-nvme.md)
- [A schedule deleted the backup that another cell was restoring](bugs/backup-deleted-under-a-restore.md)
- [A backup from before the upgrade was believed while the copies could not be read](bugs/backup-from-before-the-upgrade.md)
- [A hydrating volume's backup held writes from minutes after its time (F19)](bugs/backup-of-a-hydrating-volume.md)
- [The guide's incremental backup built on a broken one](bugs/backup-on-a-broken-one.md)
- [A backup that lacked packs counted as whole](bugs/backup-with-holes.md)
- [The newest backup was said to be fresher than it was (F10)](bugs/backups-looked-fresh.md)
- [One bad sector stopped a whole import](bugs/bad-sector-stopped-an-import.md)
- [Two bad sectors on flash kept a node from starting (R9)](bugs/bad-sectors.md)
- [`target add` labelled a bare mount point, and backups went to the mover's own disk](bugs/bare-mount-point-was-labelled.md)
- [A moment of errors left an import without checksums](bugs/blink-left-no-checksums.md)
- [A read returned its blocks in another order](bugs/blocks-out-of-order.md)
- [A fast writer took the whole allowance for garbage, and nobody merged](bugs/boosted-share-stalls-a-neighbour.md)
- [A Connect that broke off counted as its host's goodbye](bugs/broken-connect-was-a-goodbye.md)
- [A mirror's saved record could abort every leader](bugs/broken-mirror-record.md)
- [A mover that could not work kept the work](bugs/broken-mover-keeps-the-work.md)
- [A busy clone's flattening stood still](bugs/busy-flattening-stands-still.md)
- [Busy leaders were replaced every few seconds](bugs/busy-leader-was-replaced.md)
- [After a restore of the metadata, a cancellation deleted a finished backup](bugs/cancel-deleted-a-finished-backup.md)
- [A change of a cap refilled its burst](bugs/cap-refills-burst.md)
- [`10M` meant ten months](bugs/capital-m-meant-months.md)
- [Under a low cap, NVMe commands were sent back for ever](bugs/capped-commands-never-end.md)
- [Capped disks stall other guests](bugs/capped-disks-stall-other-guests.md)
- [A client that took the gateways in turn had a cap at each (P46)](bugs/caps-in-turn.md)
- [A snapshot kept for ever the cap that it was taken under (P46)](bugs/caps-of-snapshots.md)
- [A cell that was gone could not be replaced under a running gateway](bugs/cell-gone-for-good.md)
- [A cell that refused was chosen again and again](bugs/cells-that-refuse-are-chosen.md)
- [A snapshot forgot its last writes when the map's memory was short](bugs/checkpoint-of-a-snapshot.md)
- [Maintenance and drains were approved unchecked (R4)](bugs/checks-without-facts.md)
- [Calls at once for a multi-attach volume ended the wrong attachment, or none](bugs/cinder-calls-at-once.md)
- [Cinder moved a guest onto an attachment that the guest's own write ended](bugs/cinder-doomed-attachment.md)
- [Cinder deleted a volume under a guest whose gateway was silent](bugs/cinder-ends-a-waiting-guest.md)
- [Cinder was told of room that its volumes could not use](bugs/cinder-free-space.md)
- [Cinder's image left a shared volume undeletable](bugs/cinder-image-keeps-a-shared-volume.md)
- [A late request of the Cinder driver took a running guest's disk](bugs/cinder-late-requests.md)
- [A rebuild from a snapshot kept bytes that were written later](bugs/cinder-rebuild-keeps-bytes.md)
- [Retypes in Cinder let a second guest take the disk, failed, or erased a burst](bugs/cinder-retypes.md)
- [Cinder's revert shrank a volume](bugs/cinder-revert-shrinks-a-volume.md)
- [The Cinder driver believed an API server whose key was revoked](bugs/cinder-revoked-server.md)
- [Cinder's upload left a volume that could not be deleted](bugs/cinder-upload-keeps-its-volume.md)
- [A short pause of the controller disconnected a shared volume's only client (P50)](bugs/claim-granted-twice.md)
- [On a full cell the cleaner could open empty extents for ever](bugs/cleaner-goes-in-circles.md)
- [After a loss, trims of striped data filled the nodes (P20, P22)](bugs/cleaning-grows-stripes.md)
- [Clients from before a forced deletion wrote again after an undelete (W5)](bugs/clients-outlast-deletion.md)
- [A repeated PUT confirmed the clone of another snapshot](bugs/clone-of-a-namesake.md)
- [A clone of a doubted snapshot served older bytes](bugs/clone-of-doubted-snapshot.md)
- [Two restores of one backup could give cold extents the same numbers](bugs/cold-numbers-after-two-restores.md)
- [A small rollback undid confirmed commands (M2)](bugs/confirmed-changes-undone.md)
- [Large forwarded writes made a gateway tear down its link to the owner (P14)](bugs/congested-forwarding.md)
- [A nightly request under one name made no backup (F18)](bugs/constant-name-made-no-backup.md)
- [Archives and descriptors were imported as disks](bugs/containers-were-imported-as-disks.md)
- [One controller on the wrong store answered for the cell (M11)](bugs/controller-on-empty-store.md)
- [A change of policy that could not fit was accepted (H10)](bugs/conversion-that-cannot-fit.md)
- [Restores and standbys dropped a part of the policy](bugs/copies-dropped-settings.md)
- [A move or a mirror's round hung once its copy had lost its map](bugs/copy-hung-on-a-lost-map.md)
- [A copy of the authority revoked nobody at etcd](bugs/copy-of-the-authority-revoked-nobody-at-etcd.md)
- [A routine creation began a cell on an erased store](bugs/creation-began-an-erased-cell.md)
- [A credit put both copies in one rack](bugs/credit-in-one-rack.md)
- [Status stated more credit than could be written (P110)](bugs/credit-overstated.md)
- [Writes on credit took twice their size of the free space](bugs/credit-strands-space.md)
- [A gateway did not use the credit that status showed](bugs/credit-under-pressure.md)
- [A crew waited for a thread that had never begun](bugs/crew-waited-for-a-thread-that-never-began.md)
- [CreateVolume changed a volume that it should have refused](bugs/csi-changes-an-existing-volume.md)
- [CSI fenced a node that was reconnecting](bugs/csi-fences-a-reconnecting-node.md)
- [CSI took no snapshot during a drain](bugs/csi-takes-no-snapshot-during-a-drain.md)
- [Damage under a hydrating guest went unreported](bugs/damage-under-a-guest-was-unreported.md)
- [A damaged standby was mended only if its cell had room for it twice](bugs/damaged-standby-needs-room-twice.md)
- [What waited for one cell held up the others (P52)](bugs/dead-cell-holds-room.md)
- [A dead gateway kept a detached volume in use](bugs/dead-gateway-holds-a-detached-volume.md)
- [One dead link stopped a hydrating guest](bugs/dead-link-stops-a-hydrating-guest.md)
- [One dead link kept a store from being recovered](bugs/dead-link-stops-a-recovery.md)
- [With one silent name server, nothing could make a new connection (H8)](bugs/dead-name-server.md)
- [Reads that were only delayed were decoded, which delayed them more](bugs/delay-was-decoded.md)
- [A former tenant saw its deleted snapshot again](bugs/deleted-snapshot-was-listed-again.md)
- [A deleted volume went on taking writes](bugs/deleted-volume-served-on.md)
- [A volume that was deleted as its move began came back closed for good](bugs/deleted-while-closing.md)
- [Deleting one backup destroyed another, after one failed `stat`, one 404 or a list that lagged](bugs/deletion-destroyed-another-backup.md)
- [The list of snapshots was far off in what a deletion frees](bugs/deletion-frees-other-than-listed.md)
- [A refused deletion destroyed snapshots, and a purge could stop halfway](bugs/deletion-in-steps.md)
- [The API confirmed the deletion of a snapshot that stayed (P45, P80)](bugs/deletion-of-a-renamed-snapshot.md)
- [A deletion was called done, and its backup stayed](bugs/deletion-spared-a-mended-entry.md)
- [A client whose handshake was under way got into a demoted volume](bugs/demotion-lets-in-a-late-client.md)
- [With several cells, a volume that exists was denied (M16)](bugs/denied-volumes.md)
- [A purged tenant's data stayed in the bucket (C6)](bugs/departed-tenant-stayed-in-the-bucket.md)
- [A deposed leader deleted its successor's pieces](bugs/deposed-leader-deletes.md)
- [A detach dropped a plain reader's protection against deletion](bugs/detach-drops-a-readers-use.md)
- [Two disks of one backup were in a state that never was (F9)](bugs/disks-of-one-backup-disagreed.md)
- [Doubts after a restore were wrong while releases were mixed](bugs/doubt-among-mixed-releases.md)
- [A leader of 0.2.0 undeleted a doubted volume](bugs/doubted-volume-in-the-trash.md)
- [A cell that was down stopped a node's disks in other cells](bugs/down-cell-stops-other-disks.md)
- [After a restore, a drain never ended (M14, P22)](bugs/drain-after-restore.md)
- [A drain said to erase a node that had data](bugs/drain-believes-an-old-store.md)
- [A drain copies each Kubernetes snapshot whole](bugs/drain-copies-kubernetes-snapshots-whole.md)
- [A drain counted nodes in doubt as room](bugs/drain-counts-doubted.md)
- [New data took reserved room while a node was draining](bugs/drain-frees-no-room.md)
- [Draining a cell paged](bugs/drain-of-a-cell-pages.md)
- [A drain vouched for blank files beneath a late mount](bugs/drain-vouches.md)
- [A drained cell counted as free space](bugs/drained-cell-counts-as-free.md)
- [A node whose only flash had been drained vouched for nothing after a restart](bugs/drained-flash-vouches-for-nothing.md)
- [A drain said that a node could be erased while it was still a recorder](bugs/drained-node-still-records.md)
- [Two drains that never ended](bugs/drains-that-never-end.md)
- [The CSI driver deleted snapshots that were not its own](bugs/drivers-delete-others-snapshots.md)
- [A clone listed blocks as changed that nobody had written](bugs/dropped-span-with-births.md)
- [An NBD client of another machine outlasted the binding of an NVMe host](bugs/early-nbd-client.md)
- [A trim got ENOSPC while nodes came and went](bugs/early-refusal.md)
- [A shared volume gave EIO to Linux without native multipath](bugs/eio-without-multipath.md)
- [A backup of a lost store replaced the last good one (M8)](bugs/empty-backup.md)
- [A tenant's empty volumes aborted every leader](bugs/empty-volumes-abort-every-leader.md)
- [`mirror end` opened the older state, and left the newer one closed](bugs/end-beside-a-demoted-site.md)
- [With `--size`, a disk with a signature at its end was formatted](bugs/end-beyond-size.md)
- [`mirror end` opened a standby that was known to have lost blocks](bugs/end-opened-a-damaged-standby.md)
- [A host kept the disk of an attachment that had ended](bugs/ended-attachment-keeps-disk.md)
- [Ending a migration let a waiting guest's volume be deleted](bugs/ended-migration-gives-up-a-guest.md)
- [Reads and repair waited for ever after losses that the policy survives (H5, R11)](bugs/endless-waits.md)
- [An erased store said that a volume had been deleted](bugs/erased-store-denies-by-identifier.md)
- [An erased store turned NVMe hosts away for good](bugs/erased-store-denies-hosts.md)
- [An evicted NVMe host wrote on](bugs/evicted-host-writes-on.md)
- [A site that had lost a volume's map could not fail back](bugs/failback-needs-a-lost-map.md)
- [A change of controller forgot which guests had been refused (P143)](bugs/failover-forgets-refusals.md)
- [A scrub or a move put what one node had forged in the place of true pieces (S2)](bugs/false-piece-believed.md)
- [A half-full cell was warned that a loss could stop its writes](bugs/false-warning-of-a-loss.md)
- [A fill got ENOSPC seconds before it would fit](bugs/fast-fill-is-refused.md)
- [One term's fencing tokens ran into the next term's (S8)](bugs/fencing-token-overflow.md)
- [The finish of an upgrade overlooked movers, API servers and etcd's members](bugs/finish-overlooks-api-servers.md)
- [A recovery from a cell's first copy waited for nobody](bugs/first-copy-names-no-recorders.md)
- [The safe copy of the authority recovered nothing after a revocation](bugs/first-copy-of-the-authority.md)
- [A mirror of a small and a large disk never got its first copy (J7)](bugs/first-copy-of-unequal-disks.md)
- [A crash during a flash drain lost the last writes (L9)](bugs/flash-drain.md)
- [An outage of ten seconds threw the journal away (L4)](bugs/flash-outage.md)
- [A purged volume's key stayed although its clone was flattened](bugs/flattening-kept-a-purged-key.md)
- [On very slow links or disks, a flood stalls steady guests](bugs/floods-stall-guests-on-slow-hardware.md)
- [A flush in a busy volume dropped a lost block that could still have returned](bugs/flush-past-a-lost-slot.md)
- [A cell of another cluster was taken for one's own (L8)](bugs/foreign-cell.md)
- [A named process led the store of another cluster](bugs/foreign-etcd.md)
- [A gateway of another cluster was taken for a volume's owner (L8)](bugs/foreign-owner.md)
- [A guest could forge a node's journal frames (S5)](bugs/forged-frames.md)
- [A store waited for a node that could not be forgotten](bugs/forget-and-validation-wait-for-each-other.md)
- [`weir node forget` gave up writes that were made on credit](bugs/forget-overlooked-credit.md)
- [A scrub vouched for a node that it had skipped, and its findings were lost at a failover (R10)](bugs/forgetful-scrub.md)
- [A controller without `--failure-domain` put both copies in one rack (L6)](bugs/forgotten-failure-domain.md)
- [Without controllers, one busy answer stopped a forwarding gateway](bugs/forgotten-owner.md)
- [A migration's source read what its target wrote](bugs/former-host-reads-on.md)
- [A host read on after its attachment had ended (A1)](bugs/former-hosts.md)
- [Forwarded background reads fill the flash](bugs/forwarded-background-reads.md)
- [Overwrites hung on a full cell, and what could not be placed was never refused (H4, and part of H5)](bugs/full-cell-hangs.md)
- [In a full cell, a hydrating guest's reads got ENOSPC](bugs/full-cell-refused-hydrating-reads.md)
- [On a full disk no backup could be deleted](bugs/full-disk-deleted-no-backup.md)
- [Flash on a full file system](bugs/full-flash.md)
- [A full storage showed as empty (P94, P96)](bugs/full-storage-shows-as-empty.md)
- [Writes stopped if an outage began while a credit was being replaced](bugs/gap-in-credit.md)
- [Reads stopped if an outage began during a change of recorders](bugs/gap-in-the-roll.md)
- [Garbage was miscounted where blocks compress unequally](bugs/garbage-among-zeros.md)
- [Open: a gateway keeps to a cell that has been replaced](bugs/gateway-keeps-to-a-replaced-cell.md)
- [A gateway leaked for each request that waited for a cap, and for each snapshot that it had served (H12)](bugs/gateway-leaks.md)
- [Any tenant could exhaust a gateway's memory (S3)](bugs/gateway-memory.md)
- [Any tenant could stall the others on its gateway, whatever its cap (S4)](bugs/gateway-stalls.md)
- [On unequal nodes, some gateways got no credit](bugs/gateway-without-credit.md)
- [A host kept going back to a gateway that reached no node](bugs/gateway-without-nodes.md)
- [Just after a failover the API listed no gateway, or only one (P79, P96)](bugs/gateways-after-a-failover.md)
- [Copies that had been given up overwrote a later backup](bugs/given-up-copies-look-whole.md)
- [A snapshot that had been given up was taken after a later change](bugs/given-up-snapshot-lands.md)
- [After a revocation in an unfinished upgrade, 0.4.0 could not recover a lost store](bugs/going-back-after-a-revocation.md)
- [Installing the package of 0.2.0 had systemd kill every role](bugs/going-back-kills-every-role.md)
- [Writes before a goodbye were dropped if there were more than 128 (W8)](bugs/goodbye-drops-writes.md)
- [After a lost store, writes to a grown volume wiped each other's sectors](bugs/growth-after-lost-changes.md)
- [A growth beside a change of tenant exceeded a quota](bugs/growth-beside-new-tenant.md)
- [The command line's growth did not wait for the gateways](bugs/growth-did-not-wait.md)
- [A failover showed a growth that was not saved](bugs/growth-shown-after-a-failover.md)
- [A guarded rename was refused although it had worked](bugs/guarded-rename-refused.md)
- [The directory checked a guard long before the cell acted](bugs/guards-checked-too-early.md)
- [A takeover guessed where the log ended (L7, and the takeover's side of L3)](bugs/guessed-log-end.md)
- [A running guest's disk was rolled back, or became another tenant's](bugs/guest-loses-its-disk.md)
- [A guest's reads waited behind its import, and a small write waited for the mover](bugs/guests-waited-behind-an-import.md)
- [A half-finished upgrade said that going back was safe (M17)](bugs/half-finished-upgrade.md)
- [A snapshot's name went to another after a move, although it was held](bugs/held-name-lost-in-a-move.md)
- [A node acknowledged writes to a disk that it knew to be gone](bugs/hidden-disks-take-writes.md)
- [One folder that hung stopped every mover](bugs/hung-folder-stopped-movers.md)
- [Flash whose writes hung stayed in service (R7)](bugs/hung-writes.md)
- [After a recovery, a client reached another tenant's volume](bugs/identifier-given-twice.md)
- [A large idle volume took checkpoints for ever (H13)](bugs/idle-checkpoints.md)
- [A gateway that left an idle cell disconnected the clients of a shared volume (P15)](bugs/idle-owner-leaves.md)
- [A write that was sent again kept the last reserve from the cleaners](bugs/idle-reserve.md)
- [An import failed at a redirect to HTTPS, and gave errors while its server restarted](bugs/import-failed-at-a-redirect-or-a-restart.md)
- [An import mixed two disks, and reported success](bugs/import-mixed-two-disks.md)
- [An import spent the credit of an outage](bugs/import-spends-the-credit.md)
- [A volume in use was deleted or rolled back without --force (L11)](bugs/in-use-at-a-silent-gateway.md)
- [Instant restores swelled the mover and the gateway](bugs/instant-restores-swell-the-mover.md)
- [An interrupted purge left a moved volume's old copy](bugs/interrupted-purge-left-the-old-copy.md)
- [The only client of a shared volume was disconnected (P61)](bugs/joined-ranges.md)
- [A change of TLS key made Linux drop its path](bugs/key-update-drops-path.md)
- [After `verify` had found damage, the next 30 backups inherited it](bugs/known-damage-was-inherited.md)
- [Large forwarded writes hung while they waited for their turn (P14, P15, P12)](bugs/large-frames-wait.md)
- [Two commands gave up last copies without `--lose-data`](bugs/last-copies-unasked.md)
- [Under a controller of 0.2.0, nobody checked for last copies](bugs/last-copies-under-an-earlier-leader.md)
- [A tenant's last requests were not counted, or counted for the next](bugs/last-requests-miss-their-tenant.md)
- [A node whose last spindle was draining still counted as room (P4, P29)](bugs/last-spindle.md)
- [One late append used up the credit](bugs/late-append-uses-up-credit.md)
- [A demotion that had been given up took a running guest's disk](bugs/late-demotion.md)
- [A late spindle was given up at once if its node had a dead one](bugs/late-disk-beside-a-dead-one.md)
- [Disks that came late turned writes into zeros (L3)](bugs/late-disks.md)
- [After a takeover, a volume's first write waited behind the others' backlogs](bugs/late-first-write.md)
- [A restored backup dropped writes on credit because nodes called a moment late](bugs/late-holders-of-a-backup.md)
- [Late news that nothing was live could make a merge drop live blocks](bugs/late-news-of-nothing.md)
- [A purge that had been called off destroyed a kept volume](bugs/late-purge.md)
- [A late repeat brought a deleted volume back](bugs/late-repeat-brought-a-volume-back.md)
- [A repeat of a restore failed, although its volume was whole (F20, J28)](bugs/late-repeat-of-a-restore.md)
- [Late spindles made a volume wait for a dead node (R8)](bugs/late-spindles.md)
- [A late request without guards undid later ones](bugs/late-unguarded-requests.md)
- [Old data was served when the nodes that knew better were late (M3)](bugs/late-witnesses.md)
- [Completing a migration lost an acknowledged write](bugs/late-write-after-completion.md)
- [On a shared volume, an abandoned write replaced an acknowledged one (W1)](bugs/late-write-on-shared-volume.md)
- [After an earlier restore, a later backup was passed over](bugs/later-backup-passed-over.md)
- [A burst of leaves took the locations of hot blocks with it](bugs/leaves-age-excerpts.md)
- [A node aborted when it lent a connection in the middle of a large send](bugs/lent-in-a-large-send.md)
- [Confirmed quotas and caps undid each other](bugs/limits-undo-each-other.md)
- [Any tenant could end every gateway with one request](bugs/live-volume-as-a-base.md)
- [A long read of a healthy volume said that the data was lost (W4)](bugs/long-reads.md)
- [Controllers deposed each other without end (H1)](bugs/long-steps.md)
- [A large discard took down every gateway that served its volume (H2)](bugs/long-trims.md)
- [After one large zeroing, a volume answered nothing for a minute (H11)](bugs/long-zeroing.md)
- [Runs that look like others](bugs/look-alikes.md)
- [A look at a volume stopped its guest's writes in a later outage](bugs/look-stops-writes.md)
- [Lost blocks resisted overwriting (P65)](bugs/lost-blocks-resist-overwriting.md)
- [A gateway went on reading a volume whose grant had been lost with the store](bugs/lost-grant.md)
- [Writes under a lost page of the map stopped takeovers and cleaning](bugs/lost-page.md)
- [Quotas vanished with the directory's store, or jammed cell 0 (M15)](bugs/lost-quotas.md)
- [A store that was lost during an upgrade passed for version 12](bugs/lost-store-passed-for-version-12.md)
- [Two nodes in maintenance stopped a cell whose controller restarted](bugs/maintenance-held-up-a-start.md)
- [Maintenance was accepted for nodes without which nothing could be saved](bugs/maintenance-of-recorders.md)
- [After 128 starts, intact disks were said to have lost writes](bugs/many-starts.md)
- [With thousands of volumes, a small cell refused room that it had offered](bugs/many-volumes-lose-offered-room.md)
- [Scattered overwrites of zeros stopped a full cell](bugs/maps-outgrow-compressed-blocks.md)
- [Metadata outgrew the recorders, or took a full cell's headroom](bugs/metadata-outgrows-the-recorders.md)
- [A migration could undo a write, or take a running guest's disk away](bugs/migration.md)
- [Five ways in which a mirror stopped, swelled or fell behind](bugs/mirrors-at-their-limits.md)
- [Status advised forcing a healthy guest's volume, and missed a stopped gateway](bugs/missing-gateways.md)
- [Status did not name a disk that lacked a path](bugs/missing-path-went-unnoticed.md)
- [Overwrites stopped while the machine with most nodes was away](bugs/most-nodes-on-one-machine.md)
- [A move built on a damaged template, and deleted the sound original](bugs/move-built-on-lost-blocks.md)
- [A move dragged a deleted snapshot along](bugs/move-drags-a-deleted-snapshot.md)
- [A move failed whenever the copy of its template did](bugs/move-failed-with-its-template.md)
- [A move deleted a schedule's oldest snapshot early](bugs/move-made-schedules-due.md)
- [A move gave up its original for a copy on nodes that had just died](bugs/move-trusted-nodes-that-had-just-died.md)
- [The move of a clone aborted the leader every 16 minutes](bugs/moved-clone-aborted-the-leader.md)
- [A moved clone had too few copies](bugs/moved-clone-had-too-few-copies.md)
- [A deletion took what had moved for gone](bugs/moved-taken-for-deleted.md)
- [A tenant was shown the mover's URI, and wrote to a standby](bugs/movers-token-was-shown.md)
- [Moves between threads stopped readers in an outage](bugs/moves-before-an-outage.md)
- [Moves took more room than their volumes had](bugs/moves-take-more-room.md)
- [A tenant's volume could keep a clone from moving](bugs/name-hung-a-move.md)
- [A tenant could tell another's name while its cell was down (S9)](bugs/names-of-other-tenants.md)
- [An attachment in a new cell was refused for good](bugs/new-cell-refuses-hosts.md)
- [A new policy disconnected a volume's only client](bugs/new-policy-disconnects.md)
- [Nodes dropped what they had decoded for a lost one](bugs/new-recorders-dropped-what-they-kept-for-a-lost-node.md)
- [A gateway near its cap on files moves volumes to a thread where they hang](bugs/new-thread-lacks-files.md)
- [Nine bad pages that held nothing cost a whole spindle](bugs/nine-bad-pages.md)
- [No alert paged when all the controllers of one cell were down (R12)](bugs/no-page-for-a-dead-cell.md)
- [A full cell had no room left for a checkpoint, or for a trim (P20)](bugs/no-room-for-a-checkpoint.md)
- [A node without flash was healthy](bugs/node-without-flash-was-healthy.md)
- [An NVMe host's waiting writes swelled the gateway](bugs/nvme-backlogs-swell-the-gateway.md)
- [Two NVMe hosts took turns unnoticed](bugs/nvme-hosts-take-turns.md)
- [An offer is not quite kept just after overwrites](bugs/offer-shrinks-after-overwrites.md)
- [An active directory of an older release was called a standby](bugs/old-directory-called-a-standby.md)
- [A directory with an old store, or with two (M4)](bugs/old-directory-store.md)
- [A restore overwrote whole copies in a cell that had once been moved](bugs/old-move-overwrites-copies.md)
- [New writes and a pending snapshot kept the old policy (L5)](bugs/old-policy-for-new-writes.md)
- [A gateway that returned after a growth told the old size](bugs/old-size-under-a-new-lease.md)
- [A lease was taken for proof of the size](bugs/old-size-under-an-extended-lease.md)
- [A gateway without a lease made Linux shrink a disk](bugs/old-size-without-a-lease.md)
- [An old store gave out extents before it was exposed (M1)](bugs/old-store-gives-extents.md)
- [A store that awaited its recovery spoke for the cell](bugs/old-store-speaks.md)
- [The old tenant read what the new one wrote (S1)](bugs/old-tenant-keeps-reading.md)
- [The old tenant's guest kept a volume that had changed hands](bugs/old-tenants-guest.md)
- [A fuzzer of NVMe hosts read zeros or older bytes, through its own fault](bugs/older-bytes-under-nvme-fuzzing.md)
- [An abandoned write landed if its client went back to an older connection (W2)](bugs/older-connection.md)
- [One seed judged a boot storm, which exceeds its limit at one seed in nine](bugs/one-seed-judged-a-boot-storm.md)
- [One seed judged the reads of a flood, which vary tenfold between seeds](bugs/one-seed-judged-the-reads-of-a-flood.md)
- [One slow target took all of a mover's memory](bugs/one-slow-target-took-all-memory.md)
- [One tenant takes every connection of a gateway](bugs/one-tenant-takes-every-connection.md)
- [One token could be given to two volumes](bugs/one-token-on-two-volumes.md)
- [After a lost store and a late mount, `go-on` had to be given twice](bugs/one-word-is-not-enough.md)
- [Another volume's empty extents took reserved room](bugs/open-extents-take-reserved-room.md)
- [A clone showed another tenant's names (P55)](bugs/origin-of-another-tenant.md)
- [New seeds found reads that waited in an outage of the controllers](bugs/other-waits-in-an-outage.md)
- [A node's brief pause threw away a whole flush, and fills stood still](bugs/outputs-given-up-for-a-pause.md)
- [One dead link disconnected a writer that kept to its own range](bugs/overlapping-writes-and-a-dead-link.md)
- [An import that had been overwritten never ended](bugs/overwritten-import-never-ended.md)
- [`--overwrite` still erased last copies](bugs/overwritten-last-copies.md)
- [A client of a shared volume was disconnected when another gateway died (P15)](bugs/owner-dies-under-a-write.md)
- [A snapshot's merge dropped blocks that its volume had got back](bugs/page-that-is-lost-twice.md)
- [A pause of the controller purged deleted volumes early](bugs/pause-purges-deleted-volumes.md)
- [A paused client lost its connection after 90 s](bugs/paused-client-is-dropped.md)
- [Room that could not be used counted as headroom and as free (R2)](bugs/paused-room.md)
- [0.4.0 failed `peak`, which 0.3.1 passes](bugs/peak-was-lost.md)
- [A purge was confirmed, and the volume then appeared](bugs/pending-names-denied.md)
- [After one loss, pieces found no room although the headroom held (R1)](bugs/piecemeal-plans.md)
- [A change behind a late request landed](bugs/pipelined-late-request.md)
- [A pod could read and write every disk of its node](bugs/pods-open-their-nodes-disks.md)
- [A policy was confirmed while a snapshot still lacked it](bugs/policy-wait-skipped-snapshots.md)
- [Any local user could read tenants' data (S6)](bugs/private-files.md)
- [Commands took room that had been promised](bugs/promised-room-was-taken.md)
- [The Proxmox plugin's late requests took a guest's disk or a new snapshot (P96, P97)](bugs/proxmox-late-requests.md)
- [The Proxmox plugin ended a waiting guest's attachment, and stopped a rollback halfway (P40, P96, P97)](bugs/proxmox-leftover-attachments.md)
- [A path that was down at a Proxmox activation was never added](bugs/proxmox-missing-path.md)
- [Proxmox still rolled back half a VM](bugs/proxmox-overlooks-a-disk-in-a-rollback.md)
- [Parallel clones of one Proxmox template failed (P96)](bugs/proxmox-parallel-clones.md)
- [A Proxmox disk's path led to another guest's disk (P96, P97)](bugs/proxmox-path.md)
- [Proxmox rolled back half a VM](bugs/proxmox-rolls-back-half-a-vm.md)
- [A stop of an API server killed Proxmox's tasks (P79, P96)](bugs/proxmox-signals.md)
- [A purged volume's schedule kept its target (J30)](bugs/purged-volume-kept-its-target.md)
- [A node whose journal was late overwrote pieces that only the journal knew](bugs/put-without-journal.md)
- [Under a cap, one queue starved another](bugs/queue-starves-under-cap.md)
- [What one seed in a thousand found](bugs/rare-seeds.md)
- [An ended attachment's write appeared after the next guest had read the block (P11)](bugs/read-beside-a-tail.md)
- [A read in line was not woken when it could have left](bugs/read-in-line-was-not-woken.md)
- [Without controllers, a reader stopped if its volume had no owner](bugs/reader-without-an-owner.md)
- [Thousands of readers that left together deposed every leader](bugs/readers-depose-every-leader.md)
- [Clones that were only read stopped all writes](bugs/reading-clones-stops-writes.md)
- [Reads waited for ten minutes after a takeover beside two dead nodes](bugs/reads-wait-after-a-takeover.md)
- [Real disks and kernels do more than files did](bugs/real-disks.md)
- [A recovery said that the metadata was whole](bugs/recovery-says-whole.md)
- [A recovery kept asking for names that it had been given](bugs/recovery-without-two-never-ends.md)
- [Refusals and lists confirmed changes that a recovery undid](bugs/refusal-confirms-unsaved-change.md)
- [A write that no witnesses could save was never refused (P21)](bugs/refusals-without-witnesses.md)
- [A change of tenant was refused, and carried out](bugs/refused-and-carried-out.md)
- [A creation that its cell refused held up all else](bugs/refused-creation.md)
- [A refused forced deletion disconnected the guest, and said that nothing had changed](bugs/refused-deletion-disconnects.md)
- [A refused move put its volume in doubt](bugs/refused-move-put-a-volume-in-doubt.md)
- [A refused removal took the target from the first cell](bugs/refused-removal-took-the-target.md)
- [A file that had been grown was missing after every restart](bugs/regrown-file.md)
- [Notes of credit were confirmed although they had not been taken](bugs/rejected-notes.md)
- [A rejoin on used disks made the node exit](bugs/rejoin-ends-the-node.md)
- [A node could not rejoin on a retired node's disks](bugs/rejoin-refused-retired-disks.md)
- [A link took a relay that it had found long before](bugs/relay-taken-long-after.md)
- [A search for a relay drew only nodes that were cut off too](bugs/relays-were-all-cut-off.md)
- [A disk was removed with its pieces while it was being checked](bugs/removed-during-check.md)
- [While the store was slow, a renamed volume's VM was told that it did not exist (W6)](bugs/renamed-attachment.md)
- [Added disks stayed out of service after names had changed](bugs/renamed-disks.md)
- [A renewal under a new authority cut its role off](bugs/renewal-drops-an-authority.md)
- [Repair on narrow links made sound nodes suspect](bugs/repair-silenced-sound-nodes.md)
- [After two losses, a full cell refused trims, and withdrew its bound (P20, P5)](bugs/repair-takes-all-room.md)
- [A gateway filled a slow link with appends that it had given up on (P14, P15)](bugs/repeated-appends.md)
- [A repeated command acted on a second volume (L10)](bugs/repeated-commands.md)
- [A reader's repeated name still stalled the controller](bugs/repeated-snapshot-name.md)
- [Repeated requests went wrong after a move](bugs/repeats-after-a-move.md)
- [A node or disk that was replaced under a leader of 0.2.0 shut the node out](bugs/replaced-under-an-old-leader.md)
- [A disk that dropped off its bus was never used again (R5)](bugs/replugged-disks.md)
- [A `weir restart` that was cut short could not be repeated for five minutes](bugs/restart-cannot-be-repeated.md)
- [A restarted mover began again](bugs/restarted-mover-begins-again.md)
- [Guests that wrote now and then filled the nodes' tables](bugs/resting-volumes-fill-the-tables.md)
- [A guest that has rested since a change of owner cannot write in an outage](bugs/resting-writer-waits.md)
- [After a blackout, a client that kept changing gateways was never served (H6)](bugs/restless-client.md)
- [A restore erased every store below its etcd prefix (P49)](bugs/restore-above-other-stores.md)
- [A restore or a standby came back as an open volume of zeros (F17)](bugs/restore-became-an-empty-volume.md)
- [An instant restore took writes before its backup was pinned](bugs/restore-before-its-pin.md)
- [A restore ended well although its volume had lost blocks](bugs/restore-ended-well-with-lost-blocks.md)
- [After a restore, one encoded extent hung its whole volume (M12)](bugs/restore-hangs-the-volume.md)
- [A restore served older bytes, with no error](bugs/restore-in-silence.md)
- [A restore wiped another cell's metadata (M6)](bugs/restore-into-wrong-cell.md)
- [After a restore, writes from before the backup read as older bytes (M5)](bugs/restore-serves-old-bytes.md)
- [Restored clones did not fit](bugs/restored-clones-do-not-fit.md)
- [The directory denied a name that a restored cell listed](bugs/restored-name-denied.md)
- [A restored cell brings back old names (M7)](bugs/restored-names.md)
- [After a restore, snapshots hid writes beyond their size (P6)](bugs/restored-size.md)
- [Restores depended on a sibling's backup](bugs/restores-depended-on-a-sibling.md)
- [A retired cell stopped tenants in all others](bugs/retired-cell-stops-tenants.md)
- [A returned disk names tenants](bugs/returned-disks-name-tenants.md)
- [Nodes that returned after a repair stopped all overwrites](bugs/returned-nodes-stop-overwrites.md)
- [A snapshot's merge could drop a lost page of its map that had returned](bugs/returned-page-of-a-snapshot.md)
- [A disk that came back empty counted as whole](bugs/returning-disks.md)
- [A detach with `if_unused` took the disk of a guest that was coming back](bugs/returning-guest-is-detached.md)
- [A rollback, or a setting that was put back, let a late request through](bugs/revisions-that-stood-still.md)
- [A damaged revocation list shut everybody out, and an older or a second one let revoked keys in (S7)](bugs/revocation-lists.md)
- [A revoked tenant that had said goodbye went on wiping its volume (P56)](bugs/revoked-after-goodbye.md)
- [The Proxmox plugin believed a revoked API server (P56, P96)](bugs/revoked-api-server.md)
- [A revoked controller still knew the root key](bugs/revoked-controller-knew-the-root-key.md)
- [A revoked operator still wrote to etcd (P56)](bugs/revoked-operator-keeps-etcd.md)
- [The conversion of old data filled a cell whose restore was unfinished](bugs/rewrites-fill-a-restored-cell.md)
- [After a wrong store, the right one was refused (M9)](bugs/right-store-refused.md)
- [One node's key could delete every piece, or stop the cell until a restore (S2)](bugs/rogue-node.md)
- [A gateway that slept through a rollback served the old volume (W3)](bugs/rollback-and-old-owner.md)
- [A tenant grew a fast volume by rolling back](bugs/rollback-grows-a-fast-volume.md)
- [A backup was of what came after its command (F1)](bugs/rollback-overtook-a-backup.md)
- [A tenant's admin passed its quota by rolling back](bugs/rollback-passes-quota.md)
- [Room in a bucket was never freed after a damaged backup or a lost cluster](bugs/room-in-a-bucket-was-never-freed.md)
- [Status settled a root key without a cell](bugs/root-key-settled-without-a-cell.md)
- [`recover --without` before the finish barred going back](bugs/roster-before-the-finish.md)
- [One rotten object stopped a volume's backups for good](bugs/rotten-object-stopped-backups.md)
- [After a blackout, status asked for a node that was running to be brought back](bugs/running-node-blamed.md)
- [The authority's safe copy brought back a root key that had leaked](bugs/safe-copy-and-the-leaked-root-key.md)
- [Lost blocks did not come back while a node lacked its flash](bugs/salvage-on-a-node-without-flash.md)
- [A stripe stayed unreadable although its former pieces had all of it](bugs/salvage-without-targets.md)
- [A seal was lost with the store, and cleaned blocks with it](bugs/seal-lost-with-the-store.md)
- [A second cluster's pin was void, so its guest lost its disk](bugs/second-cluster-s-pin-was-void.md)
- [A second restore was refused as a rollback (M13)](bugs/second-restore.md)
- [A second schedule deleted the first one's snapshots (F8)](bugs/second-schedule-deleted-snapshots.md)
- [Hosts of a shared volume wait, or are dropped](bugs/shared-hosts-wait.md)
- [Disks' names shifted, and the node did not start](bugs/shifted-names.md)
- [Errors for a tenth of a second failed a restore for good](bugs/short-error-failed-a-restore.md)
- [A small cache that shrinks for the metadata drops hot blocks](bugs/shrinking-cache-drops-hot-blocks.md)
- [A lost block could not return once its extent had been signed](bugs/signed-beside-unsigned-formers.md)
- [One silent cell kept the others' volumes from being attached (P52, P80)](bugs/silent-cell-stops-attaching.md)
- [One silent cell held up all new volumes after a failover of the directory (P52)](bugs/silent-cell.md)
- [A controller that was slow stayed slow](bugs/slow-controller-stayed-slow.md)
- [On a slow link no shipment ended](bugs/slow-link-carries-nothing.md)
- [One slow spindle or late node stopped the freeing of room](bugs/slow-node-holds-up-all-outputs.md)
- [One tenant's slow NVMe writes stop other guests](bugs/slow-nvme-writes-stop-other-guests.md)
- [A slow repair threw its work away](bugs/slow-repair-began-again.md)
- [A scrub of a few dozen MiB had not ended after two minutes (H14)](bugs/slow-scrub.md)
- [Slow shipments held up the others](bugs/slow-shipments-hold-up-others.md)
- [With a slow store, no attach was confirmed](bugs/slow-store-confirms-no-attach.md)
- [A slow store held writes up where a dead one did not](bugs/slow-store-leaves-credit-unused.md)
- [A small cell that had lost its store and a node gave errors for every volume](bugs/small-cell-without-its-store.md)
- [A small node that joins takes the headroom for repair](bugs/small-node-takes-the-headroom.md)
- [A node that could move no block counted as a good copy](bugs/small-packets-vouched-for-a-node.md)
- [Writes hung on a cell that was 16% full of small pieces (H7)](bugs/small-pieces.md)
- [Overwrites stop after a large node has been replaced by small ones](bugs/small-replacements-stop-overwrites.md)
- [Small untruths of the API (P80)](bugs/small-untruths-of-the-api.md)
- [A snapshot that was under way stopped writes on credit](bugs/snapshot-blocks-credit.md)
- [A snapshot made a nearly full cell refuse every overwrite (H9)](bugs/snapshot-freezes-garbage.md)
- [An unfinished clone left its snapshot for ever](bugs/snapshot-of-an-unfinished-clone.md)
- [A very sparse volume stopped the overwrites of a full cell (P20)](bugs/sparse-volume-on-a-full-cell.md)
- [A spindle that went back with no error counted as whole](bugs/spindle-went-back-unnoticed.md)
- [A gateway's stale version deposed every leader](bugs/stale-gate-deposes-every-leader.md)
- [After a failover, old data could not be read in a later outage](bugs/stale-layouts.md)
- [Stale summaries counted as live for good](bugs/stale-summaries.md)
- [A stalled backup stored its packs again at each try](bugs/stalled-backup-fills-its-target.md)
- [A standby passed for the disk that had got its source's name](bugs/standby-under-another-disks-name.md)
- [A standby that had lost blocks showed a lag of a second, and was promoted](bugs/standby-with-lost-blocks.md)
- [Status advised an abort that was refused](bugs/status-advised-a-refused-abort.md)
- [Status missed two kinds of damaged backup](bugs/status-misses-damaged-backups.md)
- [The manual's steps for a new machine and a second site stopped halfway](bugs/steps-that-stop-halfway.md)
- [A gateway that was stopping said that a volume did not exist](bugs/stopping-gateway-denies-volumes.md)
- [One stray node of another cell stopped all writes and repairs (M10)](bugs/stray-node.md)
- [A space after a target's URL made another place](bugs/stray-space-in-a-target.md)
- [Under a strict umask, `weir join` left roles that could not start (R13)](bugs/strict-umask.md)
- [One lost row took all three summaries, and so the volume](bugs/summaries-in-one-row.md)
- [Nodes at each other's addresses were taken for one another (L2)](bugs/swapped-addresses.md)
- [Disks that started under another name were erased (L1)](bugs/swapped-disks.md)
- [Sweeping a very sparse volume freed nothing](bugs/sweeping-a-sparse-volume.md)
- [A volume that swelled at a deep queue got its neighbour refused](bugs/swelling-at-a-deep-queue.md)
- [Nodes' loops stood still just after a loss](bugs/table-of-files-stopped-the-loops.md)
- [One tenant filled the cell within its quota](bugs/tenant-fills-the-cell.md)
- [A tenant's admin took the whole fast tier with one empty volume](bugs/tenant-takes-the-fast-tier.md)
- [A gateway that could not start a thread panicked (G10)](bugs/thread-limit.md)
- [Stripes are not narrowed if just as many domains are left as there are copies](bugs/three-domains-never-narrow.md)
- [Tries of one change used up its quota](bugs/tries-use-up-a-quota.md)
- [Trims of shared blocks stopped a full cell (H3)](bugs/trims-of-shared-blocks.md)
- [After scattered trims, a takeover took up to 20 s (G5)](bugs/trims-slow-a-takeover.md)
- [Trims were refused although a node in maintenance had room](bugs/trims-starve-beside-a-node-in-maintenance.md)
- [Trims of shared blocks took the room of every overwrite (P20)](bugs/trims-take-room-of-overwrites.md)
- [Trying an older backup deleted what a later one needed (P49)](bugs/trying-a-backup.md)
- [A node that an old store had turned away never offered its disks again](bugs/turned-away-by-an-old-store.md)
- [Two commands at once ended as neither order would](bugs/two-commands-at-once.md)
- [By default, both copies could lie on one machine](bugs/two-copies-on-one-machine.md)
- [One disk was used as two (L12)](bugs/two-paths.md)
- [Two restored cells, and the wrong volume kept the name](bugs/two-restored-cells.md)
- [A gateway took a new term for a lost one of the same number](bugs/two-terms-of-one-number.md)
- [A node that nobody could call stayed up (R3)](bugs/uncallable-node.md)
- [An image that was only touched counted as changed, and its volume was lost](bugs/unchanged-image-was-lost.md)
- [One list took gigabytes, a gateway's name forged log lines, and a tenant's admin could not attach](bugs/unchecked-lists-and-names.md)
- [A deleted volume was purged while nobody could bring it back](bugs/undelete-needs-every-cell.md)
- [An undeleted volume's clients were disconnected when it changed threads (W7)](bugs/undeleted-volume-moves.md)
- [A hydrating volume that was deleted and brought back gave errors for good](bugs/undeleted-volume-stayed-unfinished.md)
- [`weir assign` took a unit for a domain](bugs/unit-taken-for-a-domain.md)
- [Damage that could not be marked was inherited, and the warning ended](bugs/unmarked-damage-was-inherited.md)
- [A node that had not found its disks counted as heard](bugs/unmounted-node-was-heard.md)
- [A node used disks that no flag named](bugs/unnamed-disks.md)
- [Changes were missing from the log, and nothing said so](bugs/unread-log-drops-changes.md)
- [A gateway stopped serving when nobody read its log (H15)](bugs/unread-log.md)
- [A takeover kept to an end that it could no longer read](bugs/unreadable-log-end.md)
- [A node took evidence that it could not read for blank](bugs/unreadable-receipt.md)
- [A sector that gave a read error stopped its extent's repair for good](bugs/unreadable-sectors.md)
- [A server that ignores `If-None-Match` was accepted at the second try](bugs/unsafe-server-was-accepted.md)
- [Writes relied on an extent or a claim that no node had saved (M3, M9)](bugs/unsaved-extents.md)
- [Pieces without a record stayed after a recovery](bugs/unsaved-pieces.md)
- [A guest that connected while nothing could be saved was forgotten with the store](bugs/unsaved-use-was-forgotten.md)
- [A bad sector in a spindle's table outlived every scrub (P27, P2)](bugs/unscrubbed-tables.md)
- [Turning TLS on together with a new store gave false advice](bugs/unsealed-copies-false-advice.md)
- [One node could falsify data that had no signatures, and a scrub found nothing (S2)](bugs/unsigned-data.md)
- [A spindle with an unwritable part stopped its whole node (R6)](bugs/unwritable-region.md)
- [Status called a cell whole while its recorders were not (P30)](bugs/up-before-recording.md)
- [An upgrade stopped a tenant's snapshots without a word](bugs/upgrade-stops-a-tenants-snapshots.md)
- [A use remained after an eviction of all clients](bugs/use-outlives-its-eviction.md)
- [Mirrors used up a cell's volume numbers](bugs/volume-numbers-run-out.md)
- [A volume that got no flash stayed pending](bugs/volume-without-flash-stays-pending.md)
- [`volume move --wait` failed for a move that had succeeded](bugs/wait-denied-a-finished-move.md)
- [Guests that wait stop the others of their gateway](bugs/waiting-guests-stop-all-others.md)
- [Two imports that waited for room stopped a whole mover](bugs/waiting-imports-stop-a-mover.md)
- [One waiting write ended a Linux host's reads](bugs/waiting-write-ends-reads.md)
- [Writes that waited held up other guests' reads](bugs/waiting-writes-held-up-others-reads.md)
- [What must wait for a controller](bugs/waits-in-an-outage.md)
- [Some warnings of status reached no alert (P145)](bugs/warnings-without-alerts.md)
- [A sector that failed for a while lost its block for good](bugs/weak-sectors.md)
- [A small volume's whole log was flushed for a little garbage, and lone reads woke every node](bugs/whole-log-flushed.md)
- [Asking for wider stripes turned stripes into copies](bugs/wide-stripe-doubled-the-space.md)
- [A very wide stripe hung the controller](bugs/wide-stripe-hangs-the-controller.md)
- [`recover --without` failed although it had worked](bugs/without-running-nodes.md)
- [A gateway went by an operator's word that had ended](bugs/word-outlived-a-restart.md)
- [An operator's word held at the next blackout](bugs/word-outlived-its-blackout.md)
- [Three waits after a blackout that the seeds' operator had not expected](bugs/words-that-seeds-had-not-expected.md)
- [An evicted client's write landed after the command had returned (P47)](bugs/write-after-eviction.md)
- [A write was acknowledged on a disk that had just been deleted](bugs/write-on-a-disk-just-hidden.md)
- [Writes landed long after a detach had returned](bugs/writes-after-detach.md)
- [Writes evicted hot blocks from a cache that held nothing colder](bugs/writes-evict-hot-blocks.md)
- [A leader whose link dropped large packets kept leading (P15)](bugs/wrong-mtu.md)
- [One huge discard stopped every volume of its thread (G1)](bugs/yield-that-did-not.md)
