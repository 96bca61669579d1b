# What became of the faults that 0.3.0 admitted
<!-- Finding out whether it is right: what became of each fault that 0.3.0 admitted -->

An independent review of 4c34823a listed every loss, wait and refusal that the journal and the manual admitted, as K1 to K136. Each counts as a bug until it is fixed, or shown to have no safe fix. K125 to K136 are about speed, and are [known issues](../docs/reference/known-issues.md#speed-and-memory). [The open bugs](../docs/reference/known-issues.md) name the tests of what is left.

| | What it was | What became of it |
|---|---|---|
| K1, K2 | Older bytes after `accept-loss`, if the store is lost with too many copies or before the upgrade is finished | [No fix exists](bugs/look-alikes.md#what-has-no-twin). Nothing is served unasked |
| K3 | Beyond the policy, one lost slot of version 9 data costs a snapshot until the refit | No fix exists. Such data has one summary, which [cannot be rebuilt](lost-slots.md#summaries-and-bitmaps). A second must be written first, and 0.2.0 could not read that before the upgrade is finished |
| K4 | A summary of version 9 that ends a full extent is never refitted | Open. It [needs a new format](bugs/summaries-in-one-row.md#what-it-cost-and-what-remains) |
| K5 | One lost row took every instance of a summary | [Fixed](bugs/summaries-in-one-row.md) |
| K6 | Under 4+1, a rotten slot of garbage and a dead node cost a live block | No fix exists. The row has two unknown slots and one equation. Garbage takes part in that equation, and to [guess it](lost-slots.md#results-on-real-processes) could give wrong bytes |
| K7, K8 | A node took writes on disks that were hidden or deleted | [Fixed](bugs/hidden-disks-take-writes.md) |
| K9 | One liar can change the end of a log that was open when the cluster got credentials | [Fixed](bugs/unsigned-data.md#the-end-of-an-unsigned-log): the log waits unless all its copies agree |
| K10, K118 | A liar is believed if no other piece is at hand, and a degraded unsigned stripe that disagrees stays so | [No fix exists](bugs/unsigned-data.md#what-is-left) |
| K11 | An abort, or a 33rd migration, took a running guest's disk | [Mended as far as Weir can know](bugs/abort-beside-a-lingering-source.md) |
| K12 | A late request without guards did harm | [Mended, unless its hang-up is lost too](bugs/late-unguarded-requests.md) |
| K13 | More losses may hide where a leader runs ahead | It names no case. [One table](../docs/design/recorders.md#running-ahead) now lists what may run ahead, [a model](../crates/testing/model/src/running_ahead.rs) checks that list, and [seeds](seeds-like-users.md) give commands and lose the store meanwhile |
| K14, K113 | Older bytes if the store goes back with two domains' disks | [Fixed](bugs/look-alikes.md#what-controllers-remember) while a running controller has its state. The rest [looks like a plain blackout](bugs/look-alikes.md#wrong-answers) |
| K15, K17 | Older bytes if two disks go back with a dead gateway's notes, or with a log's end | Open. Each [looks like a blackout that has cost one node](bugs/look-alikes.md#wrong-answers), so every such blackout would have to wait for an operator |
| K16 | Older bytes beside a quorum that is forgotten while it runs | [No fix exists](bugs/look-alikes.md#wrong-answers) |
| K18 | A read believed a false piece of unsigned data | [Fixed](bugs/unsigned-data.md#reads-before-the-rewrite) |
| K19 | With `--accept-late-writes`, an abandoned write lands on another client's | No fix exists for a client that cannot connect again. A write that was given up and one that is meant [are the same bytes at the same time](bugs/migration.md#late-writes), and only closing the connection tells them apart. The default closes it |
| K20 | A VM that is started twice on a plain URI has two writers that take turns | No fix exists. NBD carries no identity of a process, so the second QEMU looks like the first one connecting again beside a dead connection, which must be let in. An attachment is that identity, and both drivers use one |
| K21 | Two NVMe hosts on one attachment took turns unnoticed | [Fixed](bugs/nvme-hosts-take-turns.md), unless nothing tells the hosts apart |
| K22 | A late write may land with an NVMe host other than a recent Linux | Open, and shown only in the simulator. It takes a host that repeats a write elsewhere and still answers a probe on the first controller. A gateway cannot tell which host it has, so the only fix is [to close every standby at its first write](nvme.md), which costs each failover 10 s |
| K23, K114 | An erased store and blank nodes become a new cell | Fixed while [any controller](bugs/look-alikes.md#what-controllers-remember) or [the directory](bugs/erased-store-denies-hosts.md#among-several-cells) remembers. The rest [needs a command that creates a cell](bugs/look-alikes.md#wrong-answers) |
| K24, K47 to K49 | A gateway kept to a lost change, and nodes kept needless pieces | [Fixed](bugs/seal-lost-with-the-store.md), also [for a resting owner](bugs/growth-after-lost-changes.md) |
| K25 | A read gets an error while a node is lost and the only other copy has rotted | No fix exists, since no running node has the bytes. To wait without a bound would stop the guest for one block. The old pieces are kept, and [the block returns with the node](lost-slots.md#options) |
| K26 to K31, K34 to K36, K38 to K40 | What a stolen key can do, and what is not protected | [They break no promise](trusted-keys.md) |
| K32 | A former host read on | Mended for [a migration](bugs/former-host-reads-on.md) and [a deletion](bugs/deleted-volume-served-on.md). The manual promises it only after `weir upgrade finish` |
| K33 | A revoked key kept etcd, and etcd's own was not checked | [Mended](bugs/revoked-operator-keeps-etcd.md) |
| K37 | The log of changes dropped lines | [Mended up to 4 MiB](bugs/unread-log-drops-changes.md). Beyond that it says how many, since to refuse changes would prevent a fence |
| K42 | A link that turns slow stalls a volume | [Fixed in part](bugs/repeated-appends.md#abandoned-appends-are-withdrawn) |
| K43 | Two failure domains behind one firewall stayed up | [Fixed](bugs/uncallable-node.md) |
| K44 | A wrong MTU made a cell of three fail over again and again | [Fixed](bugs/wrong-mtu.md) |
| K45 | A power cut just after a disk's removal made a volume wait | [Fixed in part](bugs/guessed-log-end.md#a-power-cut-just-after-a-missing-spindle-was-given-up). The rest needs a new format |
| K46 | The start of a term visited every extent in one step | [Fixed](bugs/long-steps.md#the-start-of-a-term), apart from two plain passes |
| K50 | Two failures during a change of recorders stop writes | [Fixed](bugs/up-before-recording.md#the-long-window), but for its first milliseconds and for a failover meanwhile. The latter needs a new version |
| K52 | A cleaner that lacked a few slots stopped a full cell | [Traced](bugs/no-room-for-a-checkpoint.md#extents-of-16-slots-still-run-out). It remains in simulated cells with extents of 16 slots, and was not seen at any real size |
| K53 | Placements wasted room until a crashed node was suspect | [Fixed](bugs/no-room-for-a-checkpoint.md#the-waste-after-a-crash), but for 0.6 s after a loss of power |
| K54, K83 | Garbage became padding, and only simulated cells got a larger reserve | [Fixed](bugs/no-room-for-a-checkpoint.md#rounds-that-took-more-than-they-freed), and that reserve is gone |
| K55 | A copy of the metadata that moved to a spindle took offered room | It now [fits in the offer's margin](bugs/no-room-for-a-checkpoint.md#the-copy-of-the-metadata) |
| K56 | Without a controller, a connected guest's write waited for a claim | [Fixed in most cases](bugs/look-stops-writes.md), by claims ahead and by giving way. It is open beside another connection, [after a change of owner](bugs/resting-writer-waits.md), and [at a conflict on a shared volume](bugs/shared-hosts-wait.md). For a migration's target [no fix is safe](bugs/look-stops-writes.md#the-target-of-a-pending-migration) |
| K57 | Without a controller, reads of data that had just moved waited, and whoever restarted stayed out | The first is [fixed in most cases](bugs/stale-layouts.md#news-that-comes-too-late). For the second [no fix is safe](bugs/waits-in-an-outage.md#no-safe-fix) |
| K58 | Two failures in a small cell could leave no usable credit | [Fixed](credit.md#two-failures-in-a-small-cell), unless that would strand free space |
| K59, K60, K111, K121 | A small cell, or a volume with one copy at hand, waits after a blackout | [No safe fix exists](bugs/look-alikes.md#the-same-choice-made-the-other-way). An attempt served older bytes |
| K61 | A node with closed disks left a recorder's calls unanswered | [Fixed](bugs/old-store-speaks.md) |
| K62 | A volume whose growth is not saved takes no new client while nothing can be saved | Open. [Its record](bugs/growth-shown-after-a-failover.md) lacks the former size, which a new leader would have to show |
| K63 | A loss stops writes if the stripes do not fit as copies | [The fourth promise requires that](narrowing.md#why-a-loss-can-still-stop-writes) |
| K64 | A refusal could take over a minute | [A fixed limit would refuse writes that fit](bugs/full-cell-hangs.md#why-a-refusal-can-take-over-a-minute). No log is [passed over for good](bugs/full-cell-hangs.md#one-log-was-passed-over-for-good) any more |
| K65 | A gateway that is frozen for 2.4 s can lose its clients | No fix exists. Silence does not tell a frozen gateway from a dead one, so any longer lease stalls each real failover as much longer. The short wait applies only while somebody needs one of its volumes. Its clients connect again, and lose nothing |
| K66 | An NVMe host with TLS tried for ever after its attachment had ended | [Fixed](bugs/ended-attachment-keeps-disk.md) at a gateway that has served it. Any other would need a key that must end with the attachment. A key that is inserted twice is revoked within the host, where no target can help. A host with only `ffdhe3072` needs a key exchange that Weir's TLS library lacks |
| K67 | A migration's target without `reconnect-delay` gets an error at its first write | No fix exists. A migration that succeeds and one that fails [show a server the same three events](bugs/migration.md#late-writes), so it is this error or K19 |
| K68 | A store from between two releases may not open | No release wrote one |
| K69 | Status did not show that a node keeps failing to record | [Fixed](bugs/up-before-recording.md) |
| K70, K112 | Writes wait and then get ENOSPC while too few recorders are left | [No safe fix exists](bugs/look-alikes.md#what-has-no-twin). Such a write can only wait or fail |
| K71 | Status showed credit although a write would wait | [Fixed in part](bugs/gateway-without-credit.md). It names gateways without credit and pending migrations, but not a connection that cannot claim ahead |
| K72 | `node forget` and `node rejoin` succeeded unsaved | [Fixed](bugs/refusal-confirms-unsaved-change.md) |
| K73 | False advice during a recovery | Fixed. `metadata recover` says that a running node has lost its copy, and commands about a node first say that the store is not trusted |
| K74 | `node rejoin` was refused under a leader of 0.2.0 | [Fixed](bugs/replaced-under-an-old-leader.md#that-was-incomplete) |
| K75 | A cell that was 49% full was warned that a loss could stop writes | [Fixed](bugs/false-warning-of-a-loss.md) |
| K76 | The API's schema lacked two rules, and took 2^63 | [Mended](http-api.md#schemathesis) |
| K77 | An unfinished clone's snapshot stayed | [Mended](bugs/snapshot-of-an-unfinished-clone.md) |
| K78 | Tenants' counters lose requests | [Mended where no process dies](bugs/last-requests-miss-their-tenant.md) |
| K79 | `blkid` and `wipefs` show a stopped node's disk as free | Only libblkid can mend that. Another format's signature would invite that format's tools to activate or repair the disk |
| K80 | The journal named expected failures that are gone | Those three entries now say so at their tops |
| K81 | A test of a node's identity failed once in CI | [It bound its port twice](flakes.md#what-is-left), which is mended |
| K82 | Two failures during a change of recorders stalled a test | That window is K50 |
| K84 to K88 | The seeds excused too much, kept faults apart, and had a careless operator | [Narrowed](replaced-tests.md#the-seeds-excuses). That table says what is left of each |
| K89 | Two seeds began to pass with no fix | 93001352 [was traced and fixed](bugs/no-room-for-a-checkpoint.md#a-level-that-hid-wasteful-placements). 95000211 was replayed at 21f389c9: its cell of four nodes had no free space for 3 copies and no garbage, and status said so. Nothing had kept room for the flattening, as [one account](bugs/promised-room-was-taken.md) now does |
| K90 | No test showed a tenure that outlasts a lease | [One does again](tests-that-guard.md) |
| K91 | No test put the right store back under an owner with credit | `what_an_owner_writes_on_credit_beside_an_old_store_outlasts_the_return_of_the_right_one` does, in 24 seeds |
| K92 | Tests gave up availability after blackouts and restores | Not restored. The old cases ask for answers [that can be older bytes](bugs/look-alikes.md#the-same-choice-made-the-other-way) |
| K93 | Four smaller weakenings | The forged mark must be [noticed in each seed](tests-that-guard.md#tests-that-held-by-luck), and the backups have their rollback and their check of snapshots. Two stay. `disk remove` is rightly refused while a disk that fails only writes still has pieces. The torn page is excused only for what the same seed loses without the tear |
| K94 | Rewarming missed blocks in one seed | [It can no longer be reproduced](tests-that-guard.md#tests-that-held-by-luck), and was never traced |
| K95 | A change of tenant ended unconfirmed, and the new tenant was refused | [It was no bug](promise-check.md) |
| K96 | Some writers stopped without controllers on real processes | It was never traced. It fits the gap at each change of shares, which is [fixed](bugs/gap-in-credit.md), and eight outages under such a load have stopped no writer since |
| K97, K99 | Long waits of real processes on an overloaded machine | Not traced, and not run again. None of those runs gave a wrong answer |
| K98 | Trims were refused with two nodes left for 2 copies | [It is the limit on recorders](bugs/full-cell-hangs.md#trims-with-two-nodes-left-of-ten) |
| K100 | Four runs with lost stores ended in a wait | Not traced, and not run again. The unreadable snapshot was on a build without [the fix for lost releases](bugs/seal-lost-with-the-store.md), which has a scenario |
| K101 | Four seeds were judged only from their logs | They cannot be replayed, since their builds were not named. [Later seeds](bugs/rare-seeds.md) in which a scrub did not end and a node gave up were traced and fixed, but nothing shows that the causes were the same. The missing spindle is unexplained |
| K102 | Too few seeds ran on the last build | That was a gap in one release's checks, and names no fault |
| K103 | Old scripts expect old options or behaviour | Open. They have not been rewritten |
| K104 | Four things had no model | [Paged grants](../crates/testing/model/src/grants.rs), [notes that ride on an opening](../crates/testing/model/src/credit.rs) and [the wait in a detach](../crates/testing/model/src/fences.rs) have one. That of credit needs no leases, since it lets a session end at any moment |
| K105 | Three rules had no scenario, and a test of repair passed without its fix | [Three of the four are guarded](tests-that-guard.md). The scenario of a read that began unsigned no longer needs its check |
| K106 | Crowded seeds, planted bugs and NVMe had thin coverage | [The plants were run](simulator.md#planted-bugs), one of them in crowded seeds, and `--lifelike` grows the volumes of NVMe hosts. Crowded seeds still seldom put off a destage |
| K107 | Tests held only by luck | [Those of late nodes](tests-that-guard.md#tests-that-held-by-luck) try every large node, but one of their assertions still depends on the placement. The flash scenario's heat no longer halves, and [the dashboard's test](flakes.md#what-is-left) takes no screenshot. Real tests still fail if the disks stall for 1.5 s |
| K108 | Six things were never run | Open. They have not been tried since |
| K109 | A fast fill got ENOSPC | [Fixed](bugs/fast-fill-is-refused.md) |
| K110 | An outage within 7 s after a blackout stops guests | [Fixed](bugs/waits-in-an-outage.md#the-first-7-s-after-a-blackout) |
| K115 | A full cell refused trims of shared blocks | [Fixed after a rollback](bugs/trims-of-shared-blocks.md#after-a-rollback). After a loss they would stop all writes |
| K116 | A flattening waited in a full cell | [Fixed](bugs/promised-room-was-taken.md#a-flattening-that-was-accepted-and-never-ended), unless a loss has taken its room |
| K117 | A drain waited for an old piece of a stripe | [Fixed](bugs/drains-that-never-end.md#old-pieces-are-moved), unless one of its pieces is damaged, another is damaged or away, and the absent node's disks have not been given up. It is open [if no node is left for the piece](bugs/drains-that-never-end.md#no-node-outside-the-stripe) |
| K119 | Cells that are down stop names, lists and quotas | [No fix is safe](bugs/silent-cell.md#what-cannot-be-fixed) |
| K120 | A shared volume's writer is disconnected when its owner freezes, or is stopped in good order | A frozen owner can pass nothing on, and [neither the log nor a checkpoint has room](bugs/owner-dies-under-a-write.md#why-a-new-owner-closes-older-connections) for who wrote what. The orderly stop is open. A call could hand that memory to the next owner, and none was built |
| K122 | An NBD guest waits until its own gateway is back | No fix exists in a server. NBD cannot redirect a client, and a gateway that is down could not send that anyway. The 20 s are [QEMU's pause between tries](recipes.md). NVMe/TCP has several paths |
| K123 | Credit runs out, a nearly full cell has none, and nothing connects | [No fix is safe](bugs/waits-in-an-outage.md#no-safe-fix), except for a client that connects again to read, which is open |
| K124 | Lost notes of credit, and forgotten recorders that run on | Each [has a twin](bugs/look-alikes.md#wrong-answers) in which the cell must serve. Notes that a running gateway still has are [no longer lost](bugs/rejected-notes.md) |

## Who has checked the arguments

An independent review read each argument that no safe fix exists, at d50c1057, and ran none. It took a new stored format and a break with the manual of 0.3.0 as ruled out.

- It accepted K14, K15, K17, K113 and K124 only given that a blackout with one dead node must end unaided, and K65 as a trade.
- It found that the twelve rows on what keys can do break no promise, but that some of them could be mended.
- It rejected parts of K12, K64 and K117, which have since been mended, and of [the exchanged disk](bugs/returning-disks.md), which is open.
- It rejected a part of K123, which is open. A gateway with a lease could let an attachment's own client connect again to read.
- It accepted the others. But it noted that the fix of K11 does refuse a command of that manual, which is the reason for leaving K23 and K114.

## Each limit's reason and tests

This is the detail behind [the manual's page](../docs/reference/promises.md), as it stood at release 0.4.0.

| Limit | Why | What to do |
|---|---|---|
| After a blackout, the cell waits for an absent recorder, and a volume for an absent node or disk that has its last writes. A recovery of the store waits for every recorder ([tests](../crates/testing/sim/tests/scenarios/takeovers/cold_starts.rs)) | The other disks may have gone back in time | Start the node, or run the `weir go-on` that status gives. `WEIR_AFTER_BLACKOUT=go-on` gives that word [in advance](../docs/guide/runbook.md#the-site-has-lost-power) |
| After a blackout, a cell of three nodes also waits if one has come back empty. So does a cell of up to five, or one whose volumes all have 2 copies, if two recorders have | Their disks may only be unmounted, and one other disk that has gone back would then hide the last change | Mount their disks, or run the `weir go-on` that status gives |
| If the controllers have been away for an hour, connected clients go on only while every recorder runs | That bounds the lease from [a quorum that is forgotten](../docs/design/recorders.md#a-quorum-that-is-forgotten) | Bring back a controller and its store |
| If more recorders fail at once than [their quorum](../docs/design/recorders.md#saving-a-change) allows, writes wait. Once those nodes are lost, writes get ENOSPC, but the first of a new connection may go on waiting. If they are a quorum themselves, reads wait too ([tests](../crates/testing/sim/tests/scenarios/metadata/late_witnesses.rs)) | The others could not keep a new extent through the loss of the store, and a quorum could be serving another store | Bring nodes back, or `weir node forget` them |
| Without controllers or their store, writes wait once the [credit](../docs/design/credit.md) is used up or if there is none, and nothing connects ([tests](../crates/testing/sim/tests/scenarios/takeovers/credit.rs)) | Only the leader gives out room | Bring back a controller and its store |
| If the controllers are lost again within 7 s after a blackout of the nodes, reads and writes wait. Status shows no credit during those seconds ([tests](../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs)) | The recorders have forgotten their leases, and give no more until those have run out | Bring back a controller and its store |
| A writer of a shared volume that uses NBD [may be disconnected](../docs/design/abandoned-writes.md#how-a-shared-volume-is-kept-safe) when the gateway that owns the volume dies, stops or freezes, even if it uses another gateway ([tests](../crates/testing/sim/tests/scenarios/writers/sharing.rs)) | A new owner cannot tell which writes are late | Give QEMU a `reconnect-delay` |
| While no gateway runs, a detach or a deletion waits for each silent node that has the open end of the volume's log, at least until that node is lost ([tests](../crates/testing/sim/tests/scenarios/writers/fences.rs)) | A write may be on its way to that node | Start a gateway, forget the node, or delete with `--purge` |
| A trim needs as many failure domains as a write. To trim or zero a part of a block that a snapshot holds counts as writing a new block ([tests](../crates/testing/sim/tests/scenarios/space/full_cells.rs)) | It takes a record in the log, or a block | Bring nodes back, trim whole blocks, or make room |
| After a loss, a full cell may refuse trims of blocks that a snapshot holds. It goes on taking other trims ([tests](../crates/testing/sim/tests/scenarios/space/full_cells.rs)) | Such a trim frees nothing, and its copy of the map would take the room of overwrites | Trim other blocks, delete a snapshot or a volume, or add a node |
| A drain waits for a damaged old piece of a stripe that has [lost blocks](../docs/design/repair.md#when-blocks-are-lost), if another of those pieces is damaged or away too, and an absent node could bring the blocks back ([tests](../crates/testing/sim/tests/scenarios/redundancy/old_pieces.rs)) | The absent piece gives nothing without the others, and damage cannot be copied | Start that node, give `weir node rejoin` or `weir node forget` with `--lose-data`, or overwrite the blocks |
| A drain also waits for a sound old piece of such a stripe, if every node that stays has one already. Status says so | A layout cannot name a node twice | Add a node, or do as above |
| A clone's flattening waits if a loss has taken the room that was kept for it, and status says so ([tests](../crates/testing/sim/tests/scenarios/snapshots/freeing.rs)) | Its copies are new data | Make room, or cancel it |
| If the directory fails over while one of two cells is down, or two cells of any number, no volume is created or renamed. Nor are exports or quotas listed, or is a tenant given more. With any cell down, no quota can then be set ([tests](../crates/testing/sim/tests/scenarios/cells/directory_stores.rs)) | The absent cell may have that name, or a newer quota | Have at least three cells, with three controllers in each |
| Of three cells or more, one gets no new volume while all the others are down. A restored cell opens no volume until the directory has heard every cell ([tests](../crates/testing/sim/tests/scenarios/cells/cosigners.rs)) | That [keeps names unique](../docs/guide/cells.md#the-directory) | Start the directory and the other cells |
| A stripe [without signatures](../docs/guide/security.md#data-without-signatures) that has lost a piece, and whose others disagree, stays degraded. Reads of such data wait while its pieces disagree and none is outvoted ([tests](../crates/testing/sim/tests/scenarios/redundancy/unsigned_data.rs)) | Nothing shows which piece is false | Bring the lost piece back, stop the node that lies, or overwrite the data |

A refusal is not always prompt. Writes first wait for 3 s, or for a minute after the last progress if cleaning, encoding or rebalancing might
make up the shortage. They keep waiting for as long as a node is suspect, unless it is in maintenance and nothing else has been lost, and for as long as repair waits for the nodes of a mass failure and a minute more. A new leader begins that minute anew while any node is away. Status says so, and reads go on.
If more nodes are away than the policy survives, they may also [wait for recorders](../docs/design/recorders.md#saving-a-change).

Like a write, a trim is acknowledged only once its record is synced on every copy. So it [is refused in the same way](../crates/testing/sim/tests/scenarios/redundancy/endless_waits.rs) if fewer failure domains than
the volume has copies are left, or have disks that take writes. And to trim or zero a part of a block that a snapshot holds is a first overwrite, which a cell refuses while it is full or lacks its headroom.

Client writes never use the headroom, which is the room that is kept for a rebuild. [After a fault](space-accounting.md#why-the-reserve-ran-out) that has left a full cell without its GC reserve, one volume's cleaning
and checkpoint may use it, since nothing else would free room. A change of controller counts as such a fault.
