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
- [wide-volumes](wide-volumes.md): memory that follows the hot blocks, and a cleaner that chased its own checkpoints
- [gateway-floors](gateway-floors.md): a volume as parts that own their state, and counts that are checked before a deletion
- [unaligned-writes](unaligned-writes.md): logging a part of a block, and filling it out later
- [large-volumes](large-volumes.md): taking over without reading the map, and what grows in a gateway's memory
- [snapshots](snapshots.md): snapshots and clones as a tree of versions, in which each extent has one keeper
- [cutting-the-log](cutting-the-log.md): taking a snapshot of a busy volume without making a write wait
- [deleted-volumes](deleted-volumes.md): keeping a deleted volume for a while, renaming one in use, and quotas across cells
- [changed-blocks](changed-blocks.md): comparing two snapshots, for incremental backups
- [snapshot-runs](snapshot-runs.md): what snapshots and clones cost on real processes
- [cleaning](cleaning.md): getting back the space of overwritten blocks
- [cleaning-when-full](cleaning-when-full.md): many extents at once, long runs, and pacing the writers
- [nearly-full-cells](nearly-full-cells.md): where the last room goes, and hot volumes behind a slow store
- [logs-into-stripes](logs-into-stripes.md): the roofline of a full cell, and deleting copies before they are destaged
- [aged-main-job](aged-main-job.md): the main job at 80% full beside a backup, its scenario, and why it still fails at the whole rate
- [layout](layout.md): putting a scattered volume back in order
- [sorting-for-backups](sorting-for-backups.md): making backups of nightly snapshots fast, without copying what they share
- [garbage-allowance](garbage-allowance.md): how much garbage a cell can afford, and which volumes get it
- [gateway-threads](gateway-threads.md): shards under one session, and moving a volume with its clients
- [overload](overload.md): why lateness everywhere is not taken for failure
- [slow-nodes](slow-nodes.md): what clients' requests do when a node is slow
- [frozen-nodes](frozen-nodes.md): finding a frozen node by its silence, and what a rolling restart waited for
- [late-nodes](late-nodes.md): leaving a copy within milliseconds, and going around a node that lags behind the others
- [silent-cut](silent-cut.md): after a node was cut off, the hottest logs were sent to the smallest nodes
- [going-around-too-much](going-around-too-much.md): so many nodes were avoided as late that the spindles of the rest were full
- [crowds](crowds.md): why thousands of guests that began at once stalled, and what misses wait for
- [abandoned-writes](abandoned-writes.md): keeping a write that was given up on from landing late
- [one-writer](one-writer.md): one connection writes at a time, and attachments
- [nvme](nvme.md): NVMe/TCP with several paths, and the probe that keeps a retried write from landing late
- [nvme-tls](nvme-tls.md): a key for each attachment, a second library for its handshake, and a command that cost a host a path
- [neighbours](neighbours.md): sharing a cluster fairly, and saying where a slow request's time went
- [floods](floods.md): sharing a gateway's network and threads, by holding floods to a rate
- [hand-over](hand-over.md): an owner that is asked for its volume while it recovers it, and stalls after a partition
- [one-stream](one-stream.md): reading ahead far enough to keep several spindles busy, and spreading a stream of writes
- [fast-tls](fast-tls.md): a cheaper signature, TLS on other threads, TLS 1.2, and what bounds one volume
- [one-busy-volume](one-busy-volume.md): other threads send for a full loop, prefetching, and the floors for large requests
- [large-requests](large-requests.md): long reads and writes on a fragmented volume

## Nodes

- [node-store](node-store.md): whole pages, a journal that is compacted, and disks that fail alone
- [write-path](write-path.md): what a write costs a node, the spare page, and a journal full of a missing spindle's slots
- [destage-copies](destage-copies.md): what a large write costs a node, and destaging from memory
- [node-disk-layout](node-disk-layout.md): the store before that, with its table on flash
- [one-durable-step](one-durable-step.md): twin frames in place of the receipt, and three older holes that their tests found
- [flash-wear](flash-wear.md): gathering, unread writes in the cache, and destaging in place of compaction
- [node-fast-path](node-fast-path.md): reads without tasks, and lending connections to other threads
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
- [peak](peak.md): why reads were slow at the main job's peak, and what each remedy gave
- [slack](slack.md): a budget for an operation, longer pauses that commits cut short, and why a backlog did not drain
- [peak-tail](peak-tail.md): slow reads and writes sorted by cause, a larger read cache, and scheduler settings that did not help
- [fast-path](fast-path.md): batches, groups of writes and hot blocks in the gateway, and what each gave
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
- [narrowing](narrowing.md): turning stripes back into copies when too few failure domains are left
- [lost-slots](lost-slots.md): one bad slot stopped the repair of its extent, and a lost page of the map could never be mended
- [repair-dead-links](repair-dead-links.md): repair that goes around a dead link, and a bound that is kept or withdrawn
- [repair-pace](repair-pace.md): pacing repair by what clients feel, and a bound of under six hours
- [jobs](jobs.md): which piece a job reads, and how it keeps out of clients' way
- [rebalancing](rebalancing.md): moving only what frees stranded space

## Control and operation

- [rollbacks](rollbacks.md): exposing a store that has lost its last moments
- [rollback-quorum](rollback-quorum.md): why no rollback lets two gateways serve one volume, after four patches that did not do
- [leases-on-nodes](leases-on-nodes.md): recorders extend leases while no controller does, short leases, and a design for writes
- [credit](credit.md): gateways open extents by themselves while no controller answers
- [one-verdict-on-stores](one-verdict-on-stores.md): one verdict on a store, a backup and a copy
- [recorders](recorders.md): nodes keep a copy of the metadata, so that losing the store loses nothing
- [controller-owners](controller-owners.md): the controller's state as owners that guard their invariants, and what stays shared
- [metadata-store](metadata-store.md): a log of batches on etcd or a file, and failover
- [failover](failover.md): a dead gateway's lease across failovers, replacing a starved controller, and where the time after the lease goes
- [gateway-restarts](gateway-restarts.md): proving that a gateway's predecessor is dead, and keeping its port open
- [dead-links](dead-links.md): relays that only copy bytes, and a leader that gives way to one that more nodes reach
- [slow-store](slow-store.md): serving while etcd takes a second for each commit
- [cells](cells.md): growing past one controller
- [metadata-secret](metadata-secret.md): the secret that seals the nodes' copy of the metadata, and the directory after a loss of every store
- [http-api](http-api.md): an API that passes its caller's name on, the roles, and how every request can be repeated
- [drivers](drivers.md): how Cinder and Proxmox attach without saying why, and what has been run with their real code
- [security](security.md): mutual TLS, and bounds on what a client can hold
- [monitoring](monitoring.md): metrics and a dashboard that cannot hold up a role
- [watching](watching.md): standbys, slow disks, counting for each volume, bursts, and the trend of space
- [deploying](deploying.md): following the guide under systemd and libvirt, and the package
- [recipes](recipes.md): the chores under TLS, tried with a real libvirt, and how tests run them
- [upgrades](upgrades.md): releases that work side by side, by writing each value in the oldest format that holds it
- [launcher](launcher.md): a whole cluster on one machine

## Finding out whether it is right

- [simulator](simulator.md): whole clusters from a seed, planted bugs, and what the hunts found
- [admitted-limits](admitted-limits.md): what became of each fault that 0.3.0 admitted
- [staying-at-version-10](staying-at-version-10.md): why the fixes of 0.3.1 have no new format
- [seeds-like-users](seeds-like-users.md): seeds with real commands and sizes, with outages, and with promised room
- [simulator-speed](simulator-speed.md): a flat profile, and what fewer copies, spare blocks and a guided build each gained
- [takeover-model](takeover-model.md): every ordering of sealing, fencing and takeover
- [checking-snapshots](checking-snapshots.md): every ordering of cuts, clones and deletions, and snapshots checked as reads
- [fuzzing](fuzzing.md): getting behind the checksums
- [audit](audit.md): an independent attempt to break each promise
- [review](review.md): the code as a newcomer reads it, and tests that were changed after they failed
- [review-of-lost-stores](review-of-lost-stores.md): lost stores, detaches and paged grants on real processes, and three bugs in terms and epochs
- [replaced-tests](replaced-tests.md): each test that was replaced or loosened while the review's bugs were fixed, and whether it is as strict
- [flakes](flakes.md): tests that failed now and then, and the races behind them
- [promise-check](promise-check.md): each promise, and whether a real cluster kept it through faults
- [auditing-new-promises](auditing-new-promises.md): trials of NVMe paths, repeated calls and lost blocks, and one that proved nothing at first
- [breaking-recovery](breaking-recovery.md): lost stores together with lost disks on real processes, and the four bugs that this found

## Bugs

An independent review found most of these at 6ad5a2e, and gave them their labels. [open-bugs](open-bugs.md) has those that are not fixed, or only in part.

- [bug-swapped-disks](bug-swapped-disks.md) (L1): disks that started under another name were erased
- [bug-swapped-addresses](bug-swapped-addresses.md) (L2): nodes at each other's addresses were taken for one another
- [bug-late-disks](bug-late-disks.md) (L3): disks that came late turned writes into zeros
- [bug-flash-outage](bug-flash-outage.md) (L4): an outage of ten seconds threw the journal away
- [bug-old-policy-for-new-writes](bug-old-policy-for-new-writes.md) (L5): new writes and a pending snapshot kept the old policy
- [bug-two-copies-on-one-machine](bug-two-copies-on-one-machine.md): by default, two nodes of one machine held both copies, and three spellings of a rack were three racks
- [bug-forgotten-failure-domain](bug-forgotten-failure-domain.md) (L6): a controller without `--failure-domain` put both copies in one rack
- [bug-guessed-log-end](bug-guessed-log-end.md) (L7): a takeover guessed where the log ended
- [one-rule-for-the-end](one-rule-for-the-end.md): one function decides where a log ends
- [bug-migration](bug-migration.md) (W2): a migration could undo a write, or take a running guest's disk away
- [bug-foreign-owner](bug-foreign-owner.md) (L8): a gateway of another cluster was taken for a volume's owner
- [bug-foreign-cell](bug-foreign-cell.md) (L8): a cell of another cluster was taken for one's own
- [bug-flash-drain](bug-flash-drain.md) (L9): a crash during a flash drain lost the last writes
- [bug-repeated-commands](bug-repeated-commands.md) (L10): a repeated command acted on a second volume
- [bug-in-use-at-a-silent-gateway](bug-in-use-at-a-silent-gateway.md) (L11): a volume in use was deleted or rolled back without --force
- [bug-two-paths](bug-two-paths.md) (L12): one disk was used as two
- [bug-late-write-on-shared-volume](bug-late-write-on-shared-volume.md) (W1): on a shared volume, an abandoned write replaced an acknowledged one
- [bug-older-connection](bug-older-connection.md) (W2): an abandoned write landed if its client went back to an older connection
- [bug-rollback-and-old-owner](bug-rollback-and-old-owner.md) (W3): a gateway that slept through a rollback served the old volume
- [bug-write-after-eviction](bug-write-after-eviction.md) (P47): an evicted client's write landed after the command had returned
- [bug-revoked-after-goodbye](bug-revoked-after-goodbye.md) (P56): a revoked tenant that had said goodbye went on wiping its volume
- [bug-congested-forwarding](bug-congested-forwarding.md) (P14): large forwarded writes made a gateway tear down its link to the owner
- [bug-repeated-appends](bug-repeated-appends.md) (P14, P15): a gateway filled a slow link with appends that it had given up on
- [bug-wrong-mtu](bug-wrong-mtu.md) (P15): a leader whose link dropped large packets kept leading
- [bug-large-frames-wait](bug-large-frames-wait.md) (P14): large forwarded writes hung while they waited for their turn
- [bug-caps-of-snapshots](bug-caps-of-snapshots.md) (P46): a snapshot kept for ever the cap that it was taken under
- [bug-claim-granted-twice](bug-claim-granted-twice.md) (P50): a short pause of the controller disconnected a shared volume's only client
- [bug-long-reads](bug-long-reads.md) (W4): a long read of a healthy volume said that the data was lost
- [bug-clients-outlast-deletion](bug-clients-outlast-deletion.md) (W5): clients from before a forced deletion wrote again after an undelete
- [bug-renamed-attachment](bug-renamed-attachment.md) (W6): while the store was slow, a renamed volume's VM was told that it did not exist
- [bug-undeleted-volume-moves](bug-undeleted-volume-moves.md) (W7): an undeleted volume's clients were disconnected when it changed threads
- [bug-goodbye-drops-writes](bug-goodbye-drops-writes.md) (W8): writes before a goodbye were dropped if there were more than 128
- [bug-old-store-gives-extents](bug-old-store-gives-extents.md) (M1): an old store gave out extents before it was exposed
- [bug-lost-grant](bug-lost-grant.md): a gateway went on reading a volume whose grant had been lost with the store
- [bug-old-store-speaks](bug-old-store-speaks.md): an erased store confirmed deletions, and a restored one turned away its recorders
- [bug-confirmed-changes-undone](bug-confirmed-changes-undone.md) (M2): a small rollback undid confirmed commands
- [bug-look-alikes](bug-look-alikes.md): wrong answers and waits that cannot be told from runs in which they are right
- [bug-late-witnesses](bug-late-witnesses.md) (M3): old data was served when the nodes that knew better were late
- [bug-old-directory-store](bug-old-directory-store.md) (M4): a directory with an old store, or with two
- [bug-restore-serves-old-bytes](bug-restore-serves-old-bytes.md) (M5): after a restore, writes from before the backup read as older bytes
- [bug-restore-into-wrong-cell](bug-restore-into-wrong-cell.md) (M6): a restore wiped another cell's metadata
- [bug-silent-cell](bug-silent-cell.md) (P52): after a failover of the directory, one cell that was down held up all new volumes
- [bug-restored-names](bug-restored-names.md) (M7): a restored cell brings back old names
- [bug-empty-backup](bug-empty-backup.md) (M8): a backup of a lost store replaced the last good one
- [bug-right-store-refused](bug-right-store-refused.md) (M9): after a wrong store, the right one was refused
- [bug-unsaved-extents](bug-unsaved-extents.md) (M3, M9): writes relied on an extent or a claim that no node had saved
- [bug-refusals-without-witnesses](bug-refusals-without-witnesses.md) (P21): a write that no witnesses could save was never refused
- [bug-stray-node](bug-stray-node.md) (M10): one stray node of another cell stopped all writes and repairs
- [bug-controller-on-empty-store](bug-controller-on-empty-store.md) (M11): one controller on the wrong store answered for the cell
- [bug-restore-hangs-the-volume](bug-restore-hangs-the-volume.md) (M12): after a restore, one encoded extent hung its whole volume
- [bug-lost-page](bug-lost-page.md) (P13): writes under a lost page of the map stopped takeovers and cleaning
- [bug-cleaner-goes-in-circles](bug-cleaner-goes-in-circles.md): on a full cell the cleaner could open empty extents for ever
- [bug-seal-lost-with-the-store](bug-seal-lost-with-the-store.md): an owner relied on seals and layouts that no recorder had saved, and cleaned blocks were lost after a recovery
- [bug-growth-shown-after-a-failover](bug-growth-shown-after-a-failover.md): an NVMe host wrote to a size that was then lost with the store
- [bug-second-restore](bug-second-restore.md) (M13): a second restore was refused as a rollback
- [bug-trying-a-backup](bug-trying-a-backup.md) (P49): trying an older backup deleted what a later one needed
- [bug-up-before-recording](bug-up-before-recording.md) (P30): status showed nodes as up before they were recorders again, and two more failures stopped all writes
- [bug-drain-after-restore](bug-drain-after-restore.md) (M14, P22): after a restore, a drain never ended, and room was never given back
- [bug-lost-quotas](bug-lost-quotas.md) (M15): quotas vanished with the directory's store, or jammed cell 0
- [bug-unsaved-pieces](bug-unsaved-pieces.md): pieces without a record stayed after a recovery
- [bug-erased-store-denies-hosts](bug-erased-store-denies-hosts.md): an erased store turned NVMe hosts away for good
- [bug-denied-volumes](bug-denied-volumes.md) (M16): with several cells, a volume that exists was denied
- [bug-half-finished-upgrade](bug-half-finished-upgrade.md) (M17): a half-finished upgrade said that going back was safe
- [bug-old-tenant-keeps-reading](bug-old-tenant-keeps-reading.md) (S1): the old tenant read what the new one wrote
- [bug-false-piece-believed](bug-false-piece-believed.md) (S2): a scrub or a move put what one node had forged in the place of true pieces
- [bug-unsigned-data](bug-unsigned-data.md) (S2): older data had no signatures for good, and a scrub did not compare its copies
- [bug-given-up-snapshot-lands](bug-given-up-snapshot-lands.md): a snapshot that had been given up was taken after a later change, which is partly open
- [bug-weak-sectors](bug-weak-sectors.md): a sector that failed only for a while, during a rebuild, lost its block for good
- [bug-signed-beside-unsigned-formers](bug-signed-beside-unsigned-formers.md): a lost block could not return once its extent had been signed
- [bug-rogue-node](bug-rogue-node.md) (S2): one node's key could delete every piece, stop the cell until a restore, serve false bytes, cut off the last append, or fill other nodes
- [bug-gateway-memory](bug-gateway-memory.md) (S3): any tenant could exhaust a gateway's memory
- [bug-gateway-stalls](bug-gateway-stalls.md) (S4): any tenant could stall the others on its gateway
- [bug-forged-frames](bug-forged-frames.md) (S5): a guest could forge a node's journal frames
- [bug-private-files](bug-private-files.md) (S6): any local user could read tenants' data
- [bug-endless-waits](bug-endless-waits.md) (H5, R11): reads and repair waited for ever after losses that the policy survives
- [bug-trims-of-shared-blocks](bug-trims-of-shared-blocks.md) (H3): trims of shared blocks stopped a full cell
- [bug-full-cell-hangs](bug-full-cell-hangs.md) (H4): overwrites hung on a full cell, and what could not be placed was never refused
- [bug-repair-takes-all-room](bug-repair-takes-all-room.md) (P20, P5): after two losses, a full cell refused trims, and withdrew its bound
- [bug-trims-take-room-of-overwrites](bug-trims-take-room-of-overwrites.md) (P20): trims of shared blocks for which no room was kept stopped every overwrite
- [bug-cleaning-grows-stripes](bug-cleaning-grows-stripes.md) (P20, P22): after a loss, trims of striped data filled the nodes
- [bug-snapshot-freezes-garbage](bug-snapshot-freezes-garbage.md) (H9): a snapshot made a nearly full cell refuse every overwrite
- [bug-idle-checkpoints](bug-idle-checkpoints.md) (H13): a large idle volume took checkpoints for ever
- [bug-revocation-lists](bug-revocation-lists.md) (S7): a damaged list shut everybody out, and an older one or a second let revoked keys in
- [bug-names-of-other-tenants](bug-names-of-other-tenants.md) (S9): a tenant could tell another's name while its cell was down
- [bug-fencing-token-overflow](bug-fencing-token-overflow.md) (S8): one term's fencing tokens ran into the next term's
- [bug-owner-dies-under-a-write](bug-owner-dies-under-a-write.md) (P15): a client of a shared volume was disconnected when another gateway died
- [bug-restless-client](bug-restless-client.md) (H6): after a blackout, a client that kept changing gateways was never served
- [bug-small-pieces](bug-small-pieces.md) (H7): writes hung on a cell that was 16% full of small pieces
- [bug-dead-name-server](bug-dead-name-server.md) (H8): with one silent name server, nothing could make a new connection
- [bug-unread-log](bug-unread-log.md) (H15): a gateway stopped serving when nobody read its log
- [bug-conversion-that-cannot-fit](bug-conversion-that-cannot-fit.md) (H10): a change of policy that could not fit was accepted
- [bug-long-zeroing](bug-long-zeroing.md) (H11): after one large zeroing, a volume answered nothing for a minute
- [bug-gateway-leaks](bug-gateway-leaks.md) (H12): a gateway leaked for each request that waited for a cap, and each snapshot that it served
- [bug-rare-seeds](bug-rare-seeds.md): what one seed in a thousand found in nodes, recorders, scrubs and the checks themselves
- [bug-slow-scrub](bug-slow-scrub.md) (H14): a scrub of a few dozen MiB had not ended after two minutes
- [bug-replugged-disks](bug-replugged-disks.md) (R5): a disk that dropped off its bus was never used again
- [bug-unwritable-region](bug-unwritable-region.md) (R6): a spindle with an unwritable part stopped its whole node
- [bug-hung-writes](bug-hung-writes.md) (R7): flash whose writes hung stayed in service
- [bug-former-hosts](bug-former-hosts.md) (A1): a host read on after its attachment had ended, if the controllers failed just then
- [bug-long-steps](bug-long-steps.md) (H1): a lost rack, a purge or many snapshots made controllers depose each other
- [bug-long-trims](bug-long-trims.md) (H2): a takeover after a large discard cost every gateway that tried it its lease
- [bug-checks-without-facts](bug-checks-without-facts.md) (R4): a new leader approved maintenance and drains unchecked
- [bug-uncallable-node](bug-uncallable-node.md) (R3): a node that nobody could call stayed up
- [bug-late-spindles](bug-late-spindles.md) (R8): late spindles made a volume wait for a dead node
- [bug-bad-sectors](bug-bad-sectors.md) (R9): two bad sectors on flash kept a node from starting
- [bug-forgetful-scrub](bug-forgetful-scrub.md) (R10): a scrub vouched for a node that it had skipped, and its findings were lost at a failover
- [bug-no-page-for-a-dead-cell](bug-no-page-for-a-dead-cell.md) (R12): no alert paged when all the controllers of one cell were down
- [bug-strict-umask](bug-strict-umask.md) (R13): under a strict umask, `weir join` left roles that could not start
- [bug-piecemeal-plans](bug-piecemeal-plans.md) (R1): after one loss, pieces found no room although the headroom held
- [bug-idle-reserve](bug-idle-reserve.md): a write that was sent again kept the last reserve from the cleaners, and overwrites were refused
- [bug-early-refusal](bug-early-refusal.md): a trim got ENOSPC while nodes came and went
- [bug-paused-room](bug-paused-room.md) (R2): room that could not be used counted as headroom and as free
- [bug-late-first-write](bug-late-first-write.md): after a takeover, a volume's first write waited behind the others' backlogs
- [bug-drained-flash-vouches-for-nothing](bug-drained-flash-vouches-for-nothing.md): a node whose only flash had been drained vouched for nothing after a restart
- [bug-stopping-gateway-denies-volumes](bug-stopping-gateway-denies-volumes.md): a gateway that was stopping said that a volume did not exist
- [bug-running-node-blamed](bug-running-node-blamed.md): status asked for nodes that were running to be brought back, and other wrong advice
- [bug-drain-vouches](bug-drain-vouches.md): a drain vouched for blank files beneath a late mount
- [bug-drain-counts-doubted](bug-drain-counts-doubted.md): a drain counted nodes in doubt as room
- [bug-removed-during-check](bug-removed-during-check.md): a disk was removed with its pieces while it was being checked
- [bug-end-beyond-size](bug-end-beyond-size.md): with `--size`, a disk with a signature at its end was formatted
- [bug-idle-owner-leaves](bug-idle-owner-leaves.md): a gateway that left an idle cell disconnected the clients of a shared volume
- [bug-restore-in-silence](bug-restore-in-silence.md): after a restore, writes from after the backup read as older bytes, with no error
- [bug-restored-size](bug-restored-size.md): after a restore, snapshots hid writes beyond their size
- [bug-put-without-journal](bug-put-without-journal.md): a node whose journal was late overwrote pieces that only the journal knew
- [bug-undelete-needs-every-cell](bug-undelete-needs-every-cell.md): a deleted volume was purged on time although nobody could bring it back
- [bug-two-restored-cells](bug-two-restored-cells.md): after two cells had been restored, a name could lead to the volume that had given it up
- [bug-foreign-etcd](bug-foreign-etcd.md): a process with a cluster's name led another cluster's store at its etcd's address
- [bug-growth-beside-new-tenant](bug-growth-beside-new-tenant.md): `volume grow` beside `volume set-tenant` exceeded a quota
- [bug-cell-gone-for-good](bug-cell-gone-for-good.md): a cell that was gone could not be replaced while a gateway that knew it ran
- [bug-refused-creation](bug-refused-creation.md): a creation that its cell refused held up the cell's other changes
- [bug-joined-ranges](bug-joined-ranges.md) (P61): the only client of a shared volume was disconnected
- [bug-caps-in-turn](bug-caps-in-turn.md) (P46): a client that took the gateways in turn had a cap at each
- [bug-restore-above-other-stores](bug-restore-above-other-stores.md) (P49): a restore erased every store below its etcd prefix
- [bug-unscrubbed-tables](bug-unscrubbed-tables.md) (P27): a bad sector in a spindle's table outlived every scrub
- [bug-dead-cell-holds-room](bug-dead-cell-holds-room.md) (P52): what waited at a gateway for one cell held up the others
- [bug-no-room-for-a-checkpoint](bug-no-room-for-a-checkpoint.md) (P20): a full cell had no room left for a checkpoint, and admitted new blocks against room that never came back
- [bug-false-warning-of-a-loss](bug-false-warning-of-a-loss.md): a half-full cell of stripes was warned that a loss could stop its writes
- [bug-fast-fill-is-refused](bug-fast-fill-is-refused.md): new blocks did not wait for the encoder
- [bug-drains-that-never-end](bug-drains-that-never-end.md): one waited for disks that had been given up, and one for a copy of the metadata
- [bug-busy-flattening-stands-still](bug-busy-flattening-stands-still.md): cleaning always went first
- [bug-reading-clones-stops-writes](bug-reading-clones-stops-writes.md): inherited fragments were filled out as overwrites
- [bug-wide-stripe-hangs-the-controller](bug-wide-stripe-hangs-the-controller.md): the search for headroom could prune nothing under 16+4
- [bug-many-volumes-lose-offered-room](bug-many-volumes-lose-offered-room.md): room for uncleaned garbage was kept for only a hundred volumes
- [bug-promised-room-was-taken](bug-promised-room-was-taken.md): drains, undeletions, third copies and conversions each left out a part of what was promised
- [bug-sparse-volume-on-a-full-cell](bug-sparse-volume-on-a-full-cell.md) (P20): the cleaner of a sparse volume kept moving the map's pages on a full cell, and freed next to nothing
- [bug-writes-evict-hot-blocks](bug-writes-evict-hot-blocks.md) (F1): writes evicted hot blocks from a cache that held nothing colder
- [bug-old-move-overwrites-copies](bug-old-move-overwrites-copies.md): a restore overwrote whole copies in a cell that had once been moved
- [bug-backup-from-before-the-upgrade](bug-backup-from-before-the-upgrade.md): a backup from before the upgrade was believed while the copies could not be read
- [bug-clone-of-doubted-snapshot](bug-clone-of-doubted-snapshot.md): a clone of a doubted snapshot served older bytes
- [bug-later-backup-passed-over](bug-later-backup-passed-over.md): after an earlier restore, a later backup was passed over
- [bug-doubt-among-mixed-releases](bug-doubt-among-mixed-releases.md): doubts after a restore were wrong while releases were mixed
- [bug-roster-before-the-finish](bug-roster-before-the-finish.md): `recover --without` before the finish barred going back
- [bug-first-copy-names-no-recorders](bug-first-copy-names-no-recorders.md): a recovery from a cell's first copy waited for nobody
- [bug-unsealed-copies-false-advice](bug-unsealed-copies-false-advice.md): turning TLS on together with a new store gave false advice
- [bug-open-extents-take-reserved-room](bug-open-extents-take-reserved-room.md): a volume was refused within its reservation, because another had empty extents open
- [bug-last-spindle](bug-last-spindle.md) (P4, P29): a node whose last spindle was draining still counted as room
- [disks-by-command](disks-by-command.md) (L3, P25, P29): only a command changes a node's disks, and none gives up last copies unasked
- [bug-returning-disks](bug-returning-disks.md): a disk that failed and came back empty, old or foreign was used as if it were whole
- [bug-unnamed-disks](bug-unnamed-disks.md): a node used and formatted disks that its flags did not name
- [bug-renamed-disks](bug-renamed-disks.md): added disks stayed out of service after their names or the flags had changed
- [bug-overwritten-last-copies](bug-overwritten-last-copies.md): `--overwrite` erased a node's own disk at a new path, and one of another cell
- [bug-leaves-age-excerpts](bug-leaves-age-excerpts.md): a burst of leaves took the locations of hot blocks with it
- [bug-hidden-disks-take-writes](bug-hidden-disks-take-writes.md): a node acknowledged writes to disks that it knew to be deleted or hidden
- [bug-rejoin-ends-the-node](bug-rejoin-ends-the-node.md): `node rejoin` on used disks made the node exit
- [bug-regrown-file](bug-regrown-file.md): a file that was added with a larger size was missing after every restart
- [bug-shifted-names](bug-shifted-names.md): after disks' names had shifted, a node did not start, or commands met the wrong disk
- [bug-full-flash](bug-full-flash.md): flash on a full file system took its node out, or failed thousands of times a second
- [bug-nine-bad-pages](bug-nine-bad-pages.md): nine bad pages that held nothing cost a whole spindle
- [bug-many-starts](bug-many-starts.md): after 128 starts, intact disks were said to have lost writes
- [bug-writes-after-detach](bug-writes-after-detach.md): writes that waited for a cap landed long after a detach
- [bug-key-update-drops-path](bug-key-update-drops-path.md): a change of TLS key made Linux drop its path after 128 GiB
- [bug-paused-client-is-dropped](bug-paused-client-is-dropped.md): a paused client lost its connection after 90 s
- [bug-queue-starves-under-cap](bug-queue-starves-under-cap.md): under a cap, one NVMe queue kept another from its turn
- [bug-new-cell-refuses-hosts](bug-new-cell-refuses-hosts.md): an attachment in a new cell was refused for good, and no refusal had a reason
- [bug-gateway-without-nodes](bug-gateway-without-nodes.md): an NVMe host kept going back to a gateway that reached no node
- [bug-waiting-write-ends-reads](bug-waiting-write-ends-reads.md): one waiting write ended a Linux host's reads after 30 s
- [bug-eio-without-multipath](bug-eio-without-multipath.md): a shared volume gave EIO to Linux without native multipath
- [bug-ended-attachment-keeps-disk](bug-ended-attachment-keeps-disk.md): Linux 6.1, and any host with TLS, kept the disk of an attachment that had ended
- [bug-older-bytes-under-nvme-fuzzing](bug-older-bytes-under-nvme-fuzzing.md): a fuzzer of NVMe hosts read zeros or older bytes, through its own fault
- [bug-evicted-host-writes-on](bug-evicted-host-writes-on.md): an evicted NVMe host stayed connected under a new number
- [bug-old-size-without-a-lease](bug-old-size-without-a-lease.md): a gateway without a lease made Linux shrink a disk
- [bug-old-tenants-guest](bug-old-tenants-guest.md): the old tenant's guest kept a volume after `set-tenant`
- [bug-former-host-reads-on](bug-former-host-reads-on.md): a migration's source read what its target wrote
- [bug-late-write-after-completion](bug-late-write-after-completion.md): completing a migration let a write of its earlier try replace an acknowledged one
- [bug-deleted-volume-served-on](bug-deleted-volume-served-on.md): a volume that had been deleted by force went on taking writes
- [bug-clone-of-a-namesake](bug-clone-of-a-namesake.md): a repeated `PUT` confirmed the clone of an earlier snapshot of the same name
- [bug-one-token-on-two-volumes](bug-one-token-on-two-volumes.md): one attachment's key could count for another's with the same token
- [bug-old-size-under-a-new-lease](bug-old-size-under-a-new-lease.md): a gateway that returned after a growth told the old size
- [bug-ended-migration-gives-up-a-guest](bug-ended-migration-gives-up-a-guest.md): ending a migration let a waiting guest's volume be deleted
- [bug-refused-deletion-disconnects](bug-refused-deletion-disconnects.md): a refused forced deletion disconnected the guest, and said that nothing had changed
- [bug-dead-gateway-holds-a-detached-volume](bug-dead-gateway-holds-a-detached-volume.md): a dead gateway kept a detached volume from being rolled back or deleted
- [bug-nvme-hosts-take-turns](bug-nvme-hosts-take-turns.md): two NVMe hosts wrote through one attachment, and nothing warned
- [bug-overlapping-writes-and-a-dead-link](bug-overlapping-writes-and-a-dead-link.md): one dead link disconnected a shared volume's writer whose own writes overlapped
- [bug-growth-did-not-wait](bug-growth-did-not-wait.md): the command line's growth did not wait for the gateways
- [bug-deletion-in-steps](bug-deletion-in-steps.md): a refused deletion destroyed snapshots, and a purge could stop halfway
- [bug-limits-undo-each-other](bug-limits-undo-each-other.md): confirmed quotas and caps undid each other
- [bug-returning-guest-is-detached](bug-returning-guest-is-detached.md): a detach with `if_unused` took the disk of a guest that was coming back
- [bug-old-size-under-an-extended-lease](bug-old-size-under-an-extended-lease.md): a lease from the recorders was taken for proof of the size
- [bug-lost-blocks-resist-overwriting](bug-lost-blocks-resist-overwriting.md): lost blocks could not be overwritten by sectors, or at the end of a volume
- [bug-origin-of-another-tenant](bug-origin-of-another-tenant.md): a clone showed another tenant's names, and a command outlasted a change of tenant
- [bug-deletion-of-a-renamed-snapshot](bug-deletion-of-a-renamed-snapshot.md): the API confirmed the deletion of a snapshot that stayed
- [bug-proxmox-missing-path](bug-proxmox-missing-path.md): a path that was down at a Proxmox activation was never added
- [bug-cinder-late-requests](bug-cinder-late-requests.md): a late request of the Cinder driver took a running guest's disk
- [bug-cinder-ends-a-waiting-guest](bug-cinder-ends-a-waiting-guest.md): Cinder deleted a volume under a guest whose gateway was silent
- [bug-cinder-calls-at-once](bug-cinder-calls-at-once.md): calls at once for a multi-attach volume ended the wrong attachment, or none
- [bug-cinder-doomed-attachment](bug-cinder-doomed-attachment.md): Cinder moved a guest onto an attachment that the guest's own write ended
- [bug-cinder-rebuild-keeps-bytes](bug-cinder-rebuild-keeps-bytes.md): a rebuild from a snapshot kept bytes that were written later
- [bug-cinder-free-space](bug-cinder-free-space.md): Cinder was told of room that its volumes could not use
- [bug-cinder-retypes](bug-cinder-retypes.md): retypes in Cinder let a second guest take the disk, failed, or erased a burst
- [bug-cinder-revoked-server](bug-cinder-revoked-server.md): the Cinder driver believed an API server whose key was revoked
- [bug-revisions-that-stood-still](bug-revisions-that-stood-still.md): a rollback, or a setting that was put back, let a late request through
- [bug-rollback-passes-quota](bug-rollback-passes-quota.md): a tenant's admin passed its quota by rolling back
- [bug-last-requests-miss-their-tenant](bug-last-requests-miss-their-tenant.md): a tenant's last requests were not counted, or counted for the next
- [trusted-keys](trusted-keys.md): which known holes in the keys break a promise, and what became of the leads
- [bug-late-unguarded-requests](bug-late-unguarded-requests.md): a late request without guards undid later ones
- [bug-pipelined-late-request](bug-pipelined-late-request.md): a change behind a late request landed
- [bug-snapshot-of-an-unfinished-clone](bug-snapshot-of-an-unfinished-clone.md): an unfinished clone left its snapshot for ever
- [bug-two-commands-at-once](bug-two-commands-at-once.md): two commands at once ended as neither order would
- [bug-late-purge](bug-late-purge.md): a purge that had been called off destroyed a kept volume
- [bug-guards-checked-too-early](bug-guards-checked-too-early.md): the directory checked a guard long before the cell acted
- [bug-tries-use-up-a-quota](bug-tries-use-up-a-quota.md): tries of one change used up its quota
- [bug-refused-and-carried-out](bug-refused-and-carried-out.md): a change of tenant was refused, and carried out
- [bug-repeated-snapshot-name](bug-repeated-snapshot-name.md): a reader's repeated name still stalled the controller
- [bug-old-directory-called-a-standby](bug-old-directory-called-a-standby.md): an active directory of an older release was called a standby
- [bug-going-back-kills-every-role](bug-going-back-kills-every-role.md): installing the package of 0.2.0 had systemd kill every role
- [bug-missing-gateways](bug-missing-gateways.md): status advised forcing a healthy guest's volume, and missed a stopped gateway
- [bug-steps-that-stop-halfway](bug-steps-that-stop-halfway.md): the manual's steps for a new machine and a second site stopped halfway
- [bug-unit-taken-for-a-domain](bug-unit-taken-for-a-domain.md): `weir assign` took a unit for a domain
- [bug-restart-cannot-be-repeated](bug-restart-cannot-be-repeated.md): a `weir restart` that was cut short could not be repeated for five minutes
- [bug-replaced-under-an-old-leader](bug-replaced-under-an-old-leader.md): a node or disk that was replaced under a leader of 0.2.0 shut the node out
- [bug-growth-after-lost-changes](bug-growth-after-lost-changes.md): after a lost store, writes to a grown volume wiped each other's sectors
- [bug-renewal-drops-an-authority](bug-renewal-drops-an-authority.md): a renewal under a new authority cut its role off
- [bug-unread-log-drops-changes](bug-unread-log-drops-changes.md): changes were missing from the log, and nothing said so
- [bug-attach-by-key](bug-attach-by-key.md): a forced attach fenced nobody, and an attach landed after its detach
- [bug-abort-beside-a-lingering-source](bug-abort-beside-a-lingering-source.md): a repeated abort took the running guest's disk
- [bug-unchecked-lists-and-names](bug-unchecked-lists-and-names.md): one list took gigabytes, a gateway's name forged log lines, and a tenant's admin could not attach
- [bug-unreadable-sectors](bug-unreadable-sectors.md): a sector that gave a read error stopped its extent's repair
- [bug-last-copies-unasked](bug-last-copies-unasked.md): commands gave up last copies on worn flash, and on another node's disk
- [bug-last-copies-under-an-earlier-leader](bug-last-copies-under-an-earlier-leader.md): under a controller of 0.2.0, nobody checked for last copies
- [bug-unreadable-log-end](bug-unreadable-log-end.md): a takeover kept to an end that it could no longer read
- [bug-late-disk-beside-a-dead-one](bug-late-disk-beside-a-dead-one.md): a late spindle was given up at once if its node had a dead one
- [bug-summaries-in-one-row](bug-summaries-in-one-row.md): one lost row of a stripe took all three summaries, and so the volume
- [bug-unreadable-receipt](bug-unreadable-receipt.md): a node vouched for a copy whose receipt it could not read
- [open-at-0.3.1](open-at-0.3.1.md): leads that nobody has confirmed
- [bug-proxmox-path](bug-proxmox-path.md): a Proxmox disk's path led to another guest's disk
- [bug-proxmox-late-requests](bug-proxmox-late-requests.md): the Proxmox plugin's late requests took a guest's disk or a new snapshot
- [bug-proxmox-leftover-attachments](bug-proxmox-leftover-attachments.md): the Proxmox plugin ended a waiting guest's attachment, and stopped a rollback halfway
- [bug-doubted-volume-in-the-trash](bug-doubted-volume-in-the-trash.md): a leader of 0.2.0 undeleted a doubted volume, and served older bytes
- [bug-without-running-nodes](bug-without-running-nodes.md): `recover --without` failed although it had worked, and said to forget a healthy node
- [bug-given-up-copies-look-whole](bug-given-up-copies-look-whole.md): copies that had been given up overwrote a later backup
- [bug-identifier-given-twice](bug-identifier-given-twice.md): after a recovery, a client reached another tenant's volume or snapshot
- [bug-erased-store-denies-by-identifier](bug-erased-store-denies-by-identifier.md): an erased store said that a volume had been deleted
- [bug-attachment-without-nvme](bug-attachment-without-nvme.md): after a failover, an attachment was made without NVMe
- [bug-drain-frees-no-room](bug-drain-frees-no-room.md): new data took reserved room while a node was draining
- [bug-moves-before-an-outage](bug-moves-before-an-outage.md): moves between threads stopped readers in an outage
- [bug-dead-link-stops-a-recovery](bug-dead-link-stops-a-recovery.md): one dead link kept a store from being recovered
- [bug-drained-node-still-records](bug-drained-node-still-records.md): a drain said that a node could be erased while it was still a recorder
- [bug-guarded-rename-refused](bug-guarded-rename-refused.md): a guarded rename was refused although it had worked
- [bug-refusal-confirms-unsaved-change](bug-refusal-confirms-unsaved-change.md): refusals, lists and `node forget` confirmed changes that a recovery undid
- [bug-drain-believes-an-old-store](bug-drain-believes-an-old-store.md): a drain said to erase a node that had data
- [bug-credit-in-one-rack](bug-credit-in-one-rack.md): a credit outlived a raise of the failure domain
- [bug-revoked-api-server](bug-revoked-api-server.md): the Proxmox plugin believed a revoked API server, which told callers not to try another
- [bug-proxmox-signals](bug-proxmox-signals.md): a stop of an API server killed Proxmox's tasks, and the plugin swallowed their alarms
- [bug-proxmox-parallel-clones](bug-proxmox-parallel-clones.md): parallel clones of one Proxmox template failed
- [bug-revoked-operator-keeps-etcd](bug-revoked-operator-keeps-etcd.md): a revoked operator still wrote to etcd over an open connection
- [bug-gateways-after-a-failover](bug-gateways-after-a-failover.md): just after a failover the API listed no gateway, or only one
- [bug-silent-cell-stops-attaching](bug-silent-cell-stops-attaching.md): one silent cell kept the others' volumes from being attached
- [bug-full-storage-shows-as-empty](bug-full-storage-shows-as-empty.md): a full storage showed as empty, and clones got no room while half was free
- [bug-small-untruths-of-the-api](bug-small-untruths-of-the-api.md): a detach of a deleted volume failed, and a reservation was shown as larger than its volume
- [bug-stale-layouts](bug-stale-layouts.md): after a failover, old data could not be read in a later outage
- [bug-forgotten-owner](bug-forgotten-owner.md): without controllers, one busy answer stopped a forwarding gateway
- [bug-reader-without-an-owner](bug-reader-without-an-owner.md): without controllers, a reader stopped if its volume had no owner, or the owner let go
- [bug-credit-under-pressure](bug-credit-under-pressure.md): a gateway did not use the credit that status showed
- [bug-snapshot-blocks-credit](bug-snapshot-blocks-credit.md): a snapshot that was under way stopped writes on credit
- [bug-late-append-uses-up-credit](bug-late-append-uses-up-credit.md): one late append opened an extent every 10 ms
- [bug-rejected-notes](bug-rejected-notes.md): notes of credit were confirmed although they had not been taken
- [bug-new-policy-disconnects](bug-new-policy-disconnects.md): a new policy disconnected a volume's only client
- [bug-gap-in-the-roll](bug-gap-in-the-roll.md): reads stopped if an outage began during a change of recorders
- [bug-waits-in-an-outage](bug-waits-in-an-outage.md): what must wait for a controller, and why
- [bug-gap-in-credit](bug-gap-in-credit.md): writes stopped if an outage began while a credit was being replaced
- [bug-pending-names-denied](bug-pending-names-denied.md): a purge was confirmed, and the volume then appeared
- [bug-slow-store-confirms-no-attach](bug-slow-store-confirms-no-attach.md): time limits had commits inside them
- [bug-slow-store-leaves-credit-unused](bug-slow-store-leaves-credit-unused.md): a slow store held writes up where a dead one did not
- [bug-look-stops-writes](bug-look-stops-writes.md): a look at a volume stopped its guest's writes in a later outage
- [bug-gateway-without-credit](bug-gateway-without-credit.md): on unequal nodes, some gateways got no credit
- [bug-credit-strands-space](bug-credit-strands-space.md): writes on credit took twice their size of the free space
- [bug-maintenance-of-recorders](bug-maintenance-of-recorders.md): maintenance was accepted for nodes without which nothing could be saved
- [cost-of-the-fixes](cost-of-the-fixes.md): the main job on 0.3.0 and on the fixes since, in turn
- [bug-yield-that-did-not](bug-yield-that-did-not.md): one huge discard stopped every volume of its thread
- [bug-trims-slow-a-takeover](bug-trims-slow-a-takeover.md): after scattered trims, a takeover took up to 20 s
- [bug-thread-limit](bug-thread-limit.md): a gateway that could not start a thread panicked
- [bug-arranging-stops-writes](bug-arranging-stops-writes.md): a round of arranging kept checkpoints, and so writes, waiting
- [bug-cap-refills-burst](bug-cap-refills-burst.md): a change of a cap refilled its burst
- [bug-forget-and-validation-wait-for-each-other](bug-forget-and-validation-wait-for-each-other.md): a store waited for a node that could not be forgotten
- [tests-that-guard](tests-that-guard.md): rules that no test guarded, and tests that held only for their own seed
- [bug-two-terms-of-one-number](bug-two-terms-of-one-number.md): after two recoveries, a gateway kept a lost view of the nodes
- [bug-recovery-without-two-never-ends](bug-recovery-without-two-never-ends.md): a recovery kept asking for names that it had been given
- [bug-warnings-without-alerts](bug-warnings-without-alerts.md): some warnings of status reached no alert
- [bug-credit-overstated](bug-credit-overstated.md): status stated a little more credit than could be written
- [bug-failover-forgets-refusals](bug-failover-forgets-refusals.md): a change of controller ended the warning of refused writes
- [bug-deposed-leader-deletes](bug-deposed-leader-deletes.md): a leader that woke up deposed deleted the pieces of its successor
- [bug-capped-commands-never-end](bug-capped-commands-never-end.md): under a low cap, NVMe commands were sent back for ever
- [bug-resting-writer-waits](bug-resting-writer-waits.md): a guest that has rested since a change of owner cannot write in an outage, which is open
- [bug-shared-hosts-wait](bug-shared-hosts-wait.md): hosts of a shared volume wait in an outage, or are dropped when many connect at once, which is open
- [bug-detach-drops-a-readers-use](bug-detach-drops-a-readers-use.md): a detach took away a plain reader's protection against deletion
