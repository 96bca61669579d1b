# The check of the promises, up to b4296b2e
<!-- Finding out whether it is right: each promise, and whether a real cluster kept it through faults -->

An independent review checked four release builds against [the list](../audit/PROMISES.md), with [the audit](../audit/README.md) and seeds 4601 to 4605.
**It found no write lost within the policy, no wrong read, no panic and no broken upgrade.**

    audit/audit credit-power-3 --seed 4604 --seconds 40 --weir weir-c099771d

There were 146 runs, on a machine with a load of up to 300, and 130 of them broke nothing.
They had 1,950 recorded faults and 3,788,926 requests, of which 1,132,036 were acknowledged writes, trims and zeroings.
The product at b4296b2e differs from c099771d only by b071cffd. Every trial ran on one of those two, with at least one policy, and they judged every promise but P59 to P61.

| Build | Runs | Runs that broke nothing |
|---|---|---|
| 4fa8aa29 | 47 | 41 |
| f59ae17f | 8 | 7 |
| c099771d | 55 | 48 |
| b4296b2e | 36 | 34 |

Nine of the runs were of two variants of `lost-store`, which were written for this check and are not in `audit/`. All nine held.

- In one, all nodes but up to two are cut off from the controllers and each other for 1 to 8 s. The store is then erased or set back, and the gateways live on.
- In the other, as many nodes as may be lost stay away until just after `rebuild_after`, and another restarts. The store is lost within 3 s of their return.

The first also held on 4fa8aa29, which lacks [the later fixes for such stores](bugs/seal-lost-with-the-store.md#its-siblings). So it does not show that those work.

## What 16 of these runs reported

| Promise | Trial | Evidence | Verdict |
|---|---|---|---|
| P20 | `tight` three times, `full-snapshots-3` twice | Trims and zeroings got ENOSPC on a full cell. Each began or ended within a block | The decided limit |
| P20 | `small-3` twice, `outage-3` | Whole blocks got it too, in trials that leave too few nodes that take writes | The decided limit |
| P15 | `owners-3` twice | Eight times a client of a shared volume was disconnected while gateways were failing | The decided limit |
| P52 | `cells-3` twice | With one cell down and the directory restarted, no volume was created | The decided limit |
| P5, P14, P16 | `absent-3` | After a blackout, volumes waited about 50 s for a node, with a `rebuild_after` of 45 s | The decided limit |
| P62 | `greedy-3` | Idle nodes had about 21 MiB resident | A known issue |
| P64 | `credit-power-2` on 4fa8aa29 | One gateway of three took no write without controllers. The ten other runs of `credit` trials held | It fits the known issue, and was not traced |
| P14, P16 | `credit-power-3` on c099771d | One write waited 22 s after a blackout. Its volume was served after 12 s, but its client gives up after a second, and did so four times | The load was 200, so this settles nothing |

## Upgrades and outside scenarios

On c099771d and on b4296b2e, `scripts/try-upgrade` passed all five of its trials, with 6ad5a2e and 21f389c9 as the earlier releases. They include TLS and several cells.

On b4296b2e, `skew`, `skew-striped`, `node-faults`, `control-faults`, `power-loss`, `lose-the-giant`, `lose-a-disk`, `encode-race`, `snapshots` and `drain` each ran once, on tmpfs, and passed.
`one-writer` passed 10 of its 11 cases on c099771d. [Its corrected copy](replaced-tests.md#the-outside-check-one-writer) passed all 12 there and on b4296b2e.

`encode-race` ran four times in all, and failed both times that it had to share its cores. No run had a wrong answer.

| Build | Its cores | Op/s, of 25,000 | Cores used | Verdict |
|---|---|---|---|---|
| 9d0ffb28 | Shared | 17,041 | 1.2 | Failed |
| f59ae17f | Eight of its own | 25,979 | 4.4 | Passed |
| c099771d | Shared | 13,084 | 1.8 | Failed, also by a stall of 2.3 s |
| b4296b2e | Eight of its own | 25,962 | 4.2 | Passed |

## The scripts of earlier bugs

Each ran on 4fa8aa29, and again on c099771d or b4296b2e. A script that needed a change ran there only in its changed form, and that of R2 not at all.

Of the 29 scripts for the bugs of 21f389c9, 27 pass as written. That of IPv6 passes once its cluster has a name. That of P13 passes with `weir node rejoin --lose-data` for an option that is gone.

Of five other modes of those scripts, four pass. **That of one bad slot under 4+1 failed in 8 runs of 15** on b4296b2e. A slot rots and another node of its stripe dies, which is beyond the policy.
In the seven runs whose logs were kept, one block of 4 KiB was lost, status named it, and all else was repaired and survived the next loss. The script's own text calls the loss of that row unavoidable, but its verdict allows none.

Of the 78 scripts for the bugs of 6ad5a2e, 61 pass as written, and none shows its bug again.

| The other 17 | What was needed |
|---|---|
| Ten that call a cluster by address, or start a role by hand | They pass when all processes and commands have one cluster name |
| M7's `create-after-restore`, M9's `right-store-refused`, and both of M14 | They expect an old store to stay old or be refused, and it is now recovered. Copies pass that accept the recovered state, and still demand right bytes or the end of the drain |
| H6 | It gives up during the wait for an absent node. It passes with a `rebuild_after` of 20 s |
| H1 | It asks for more snapshots than a cell may have. With 99,000 it passed twice. In a third run, at a load of 170, the controller did not answer one `snapshot create` in time |
| R2 | Its old trial gives no `weir node rejoin`, and does not finish. It shows nothing |

**One of the 61 failed once in 12 runs.** `old-tenant-stays-connected` pauses all nodes during a change of tenant. On b4296b2e the command once ended unconfirmed, and the new tenant was then refused.
The script thus stopped before it tried the old tenant's connection. That was traced later, by giving the command at several times after the pause. A leader that hears no nodes takes no change, and the script kills its command.
So in five runs of six the volume stayed with the old tenant, and the new one had to be refused. A repeat of the command then worked, and the old tenant read nothing in any run.

The 69 tests that came with those bugs are all in the project, one under a new name, and none is marked to fail. They were not run in this check.
[The changed tests](replaced-tests.md#verdicts-on-the-changes-since-9cdf7740) have their own verdicts.

# The check of the promises, up to 9ec143b3

An independent review checked three release builds against [the list](../audit/PROMISES.md), with [the audit](../audit/README.md) and seeds 3301 to 3304.
**It found no lost write, no wrong read, no panic and no broken upgrade.** Writes without controllers (P64) did not always go on.

    audit/audit upgrade-3 --seed 3303 --weir weir-870a5e6e --last-release weir-21f389c9

There were 73 runs, on a machine with a load of up to 440, and 58 of them broke nothing.
They had 1,292 recorded faults and 4,185,406 requests, of which 1,282,174 were acknowledged writes, trims and zeroings.
The product at 9ec143b3 differs from 870a5e6e only by 620a28ca and 36d542be.

| Build | Runs | Trials, with one policy or both |
|---|---|---|
| 16328f8d | 7 | `blank`, `disks`, `drain`, `late-disks`, `mixed`, `swapped`, `upgrade` |
| 870a5e6e | 61 | `abandon`, `backup`, `blackout`, `blank`, `blank-first`, `cells`, `checked-jobs`, `crash`, `credit`, `credit-power`, `credit-steady`, `credit-swap`, `credit-tls`, `destroy`, `drain`, `full`, `full-snapshots`, `greedy`, `killed-store`, `last-copy`, `late-disks`, `late-node`, `leaderless`, `limits`, `lost-store`, `mixed`, `names`, `nudge`, `old-store`, `outage`, `overlap`, `policy`, `power`, `racks`, `refit`, `refit-tls`, `restless`, `secession`, `sharing`, `shrink`, `slip`, `small`, `tenants`, `tight`, `unasked`, `unattended`, `upgrade` |
| 9ec143b3 | 5 | `abandon`, `full`, `last-copy`, `power`, `sharing` |

On 870a5e6e and on 9ec143b3, `scripts/try-upgrade` passed all five of its trials, with 6ad5a2e and 21f389c9 as the earlier releases.
An outside check of one writer at a time passed 10 of its 11 cases on both. The other still expects a migration's target to write without connecting again.

## Writes on credit

The `credit` and `refit` trials were written for this check, and have joined `audit/` since. In the former, the controllers or etcd's majority are killed, at times with a node, and a client at each of three gateways then writes 4 MiB.
Before those writes are handed in, the gateways die or one freezes, all processes die or lose power, or the store is erased or set back. Often as many nodes are destroyed as the policy allows.
In `credit-swap` an old store runs for some seconds, and then the right one is put back. **Every acknowledged write was read back after all 50 outages.**

| Other load | Outages | Writers that stopped |
|---|---|---|
| None | 14 | 0 of 42 |
| The usual one, in which volumes change gateways several times a second | 36 | 10 of 108 |

Those writers waited for 10 s with no error, until the trial ended the outage. Status had shown credit just before, but it shows only the sum. Nine stopped at their first or second write.
The cause was not traced. A credit that is being replaced because its gateway's share has changed would fit, and so would [the known issue](../docs/reference/known-issues.md#without-controllers).

## Refits

In the `refit` trials, 21f389c9 makes 40 snapshots and squeezes many of their extents. They are read through `upgrade finish`. While status warns of fragile data, the gateways and some nodes crash, and some of those return late or with damaged disks.
In all three runs the warning ended, every read was right, and a scrub found nothing. Two of them had TLS.

## What else the runs reported

| Promise | Trial | Evidence | Verdict |
|---|---|---|---|
| P20 | `tight` twice, `full-snapshots-3` | Trims and zeroings got ENOSPC on a full cell. Each began or ended within a block | The decided limit |
| P20 | `small-3` | Whole blocks got it too, while two nodes were left for 3 copies | The decided limit |
| P20 | `outage-2` | Whole blocks got it for 5 s, while eight of ten nodes took no writes | That is far beyond the tolerance. Two nodes were left for 2 copies, so the likely cause is the limit on lost recorders. It was not traced |
| P52 | `cells-3` | With one cell down and the directory restarted, no volume was created | The decided limit |
| P62 | `greedy-3` | Idle nodes had about 22 MiB resident | A known issue |
| P15 | The first five runs of `credit` trials | Clients were disconnected, each time by a gateway that the trial had killed | A mistake of those trials, which had not named the gateways in their faults. Later runs did |

## What these last runs did not judge

- No run judged P31, P59, P60, P61, P65, P66, P67.
- A full gateway's small sends from other threads need an idle machine, which there never was. In two runs of `weir bench` one volume went flat out while nodes were killed and frozen. Every read was right, but no other thread did measurable work.
- [The changed tests](replaced-tests.md#verdicts-on-the-changes-since-9ec14322) have their own verdicts.

# The check of the promises, up to b7335da0

An independent review checked three release builds of 0.3.0 against [the list](../audit/PROMISES.md), with [the audit](../audit/README.md) and new seeds.
**No acknowledged write was lost, no read was wrong, and no process panicked.** One promise is newly broken: an idle node takes up to 21 MiB (P62).
The audit did not meet the one wrong answer of these builds. That was found in the simulator, by [making a test stricter](replaced-tests.md#verdicts-on-the-changes-since-42cb0612), and b7335da0 mends it.

    audit/audit secession-3 --seed 531763 --seconds 45 --weir weir-b7335da0

There were 107 runs of 81 of the 93 trials, on a machine with a load of up to 200. Each trial that was left out ran with the other policy. 91 runs broke nothing.
All together had 1,812 recorded faults and 5,283,759 requests, of which 1,652,067 were acknowledged writes, trims and zeroings.

| Build | Runs | Trials, with one policy or both |
|---|---|---|
| One from just before ccd50eb1, whose commit was not recorded | 24 | `abandon-attached`, `away`, `blackout`, `blank-first`, `checked-jobs`, `crash`, `full`, `last-copy`, `late-node`, `limits`, `lost-store`, `mixed`, `nudge`, `old-store`, `owners`, `power`, `rot`, `sharing`, `slip`, `tight`, `upgrade` |
| ccd50eb1, where recorders extend leases | 47 | `abandon`, `addresses`, `away`, `backup`, `blank`, `blank-first`, `bound`, `cells`, `destroy`, `disks`, `drain`, `full-snapshots`, `full-twice`, `greedy`, `killed-store`, `late-disks`, `leaderless`, `limits`, `lost-store`, `names`, `new-store`, `nudge`, `old-store`, `outage`, `overlap`, `owners`, `policy`, `priorities`, `racks`, `restless`, `restored-cell`, `secession`, `sharing`, `shrink`, `small`, `swapped`, `tenants`, `unasked`, `unattended`, `upgrade` |
| b7335da0, with the cleaner's new pace too | 36 | `abandon`, `abandon-attached`, `absent`, `away`, `backup`, `blackout`, `blank-first`, `cells`, `checked-jobs`, `crash`, `destroy`, `full`, `full-snapshots`, `greedy`, `last-copy`, `late-node`, `leaderless`, `limits`, `lost-store`, `mixed`, `nudge`, `old-store`, `overlap`, `owners`, `power`, `rot`, `secession`, `sharing`, `slip`, `tight`, `upgrade` |

`secession` and `leaderless` are new. A client reads at an owner that has lost the controllers, while another gateway takes writes. All eight of their runs held, and in `leaderless` reads went on for 16 s without controllers or etcd, and then without a node too (P64).

On ccd50eb1 and on b7335da0, `scripts/try-upgrade` passed all five of its trials, with 6ad5a2e and 21f389c9 as the earlier releases.
An outside check of one writer at a time passed 10 of its 11 cases on both. The other expects a migration's target to write without connecting again, and passed once it did connect again.

## What the 16 other runs reported

| Promise | Trial | Evidence | Verdict |
|---|---|---|---|
| P62 | `greedy-3`, twice | Idle nodes had 19.9 to 21.0 MiB resident. In a local cluster they had 19.2 to 20.4, against 17.4 to 18.3 at 21f389c9. Only 4 MiB of that is their own, and the rest is mapped files, such as the program | **New,** and a known issue |
| P25 | `upgrade-3`, two of three | While a controller of 0.2.0 led, `weir node rejoin` was refused, and one blank disk stayed unused for 15 s. `weir disk add` took it | It needs another command during an upgrade, and the refusal says why |
| P5, P14, P63 | The first `blank-first-2` | A blank node was told to rejoin the erased store, and waited for that command again after the recovery, as did one volume. Status named the command | The audit gave its controllers no state directory, as the package does. With one, three runs held |
| P15 | `owners`, three times | Seven times a client of a shared volume was disconnected, each time when another gateway had died, stopped or frozen | The decided limit |
| P20 | `tight` and `full-snapshots`, twice each | Trims and zeroings got ENOSPC on a full cell. Each began or ended within a block | The decided limit |
| P20 | `outage-2` | Trims got ENOSPC. Whole blocks did so only while no node's disks took writes | The decided limit |
| P5, P14, P16 | `absent-3` | Volumes waited 48 s for an absent node, with a `rebuild_after` of 45 s | The decided limit |
| P52 | `cells`, twice | With one cell down and the directory restarted, no volume was created | The decided limit |

## What these runs did not judge

- The audit speaks only NBD and the command line, so NVMe/TCP (P66) and the API (P67) were not checked. Nor were P59 to P61 and P65.
- Writes without a controller, which P64 had planned, are not built.

## Ten more runs, at 1749a3cf

They are not counted above. `crash-2`, `full-2`, `last-copy-2` and `-3`, `late-node-3`, `mixed-3`, `power-2` and `-3`, and `secession-3` broke nothing. `upgrade-2` broke only P25, in the same way as above.
They had 226 recorded faults and 772,142 requests. `scripts/try-upgrade` passed all five trials, and the check of one writer had the same result as before.

# The check of the promises, from 895a9fe4 to 563dc564

An independent review checked three release builds of 0.3.0 against [the list](../audit/PROMISES.md), with [the audit](../audit/README.md) and new seeds.
**No acknowledged write was lost, no read was wrong, and no process panicked.** It found one bug, with an erased store and a blank node. Its hang and its false answers are fixed, and the rest is known issue M18.

    audit/audit blank-first-2 --seed 461127 --seconds 45 --weir weir-563dc564

This was a partial check, on a busy machine: 50 runs of 39 of the 89 trials, chosen to meet the new code. 39 runs broke nothing.
All together had 761 recorded faults and 2,657,353 requests, of which 903,727 were acknowledged writes, trims and zeroings.

| Build | Runs | Trials, with one policy or both |
|---|---|---|
| 895a9fe4 | 20 | `blackout`, `blank-first`, `crash`, `last-copy`, `late-disks`, `late-node`, `lost-store`, `mixed`, `nudge`, `old-store`, `power`, `sharing`, `slip`, `swapped`, `unasked`, and `upgrade` from 21f389c9 |
| 836052b6 | 18 | `abandon-attached`, `blank`, `blank-first`, `cells`, `checked-jobs`, `killed-store`, `last-copy`, `late-node`, `names`, `overlap`, `owners`, `power`, `rot`, `shrink`, `small` |
| 563dc564 | 12 | `blank-first`, `crash`, `disks`, `full`, `late-node`, `limits`, `lost-store`, `mixed`, `power`, `tenants`, `tight` |

## An erased store and a blank node

In `blank-first`, a blackout erases etcd and as many nodes as the policy survives, and those nodes boot 4 or 10 s before the others. They format their disks, and take the empty store for that of a new cell.
One such node is enough. The simulator had not met this, since its nemesis erases the store only while no disk is harmed.

| Build | What happened |
|---|---|
| 895a9fe4 | Until the other nodes called, gateways told clients that their volumes did not exist, and `weir metadata recover` reported success. The store was then recovered, but the blank nodes were turned away, and a volume waited for them |
| 836052b6 | The same, and no gateway served again until it was restarted. In one run 1,371 handshakes in a row timed out over 340 s, while status had no warning. After a restart every byte was right |
| 563dc564 | In five rounds no volume was denied, no recovery was claimed early, and every gateway served. The blank nodes must still be erased again, which breaks P63 and is M18 |

The fixes are e8fc56fd and de0390f4.

## What else was reported

| Promise | Trial | Evidence | Verdict |
|---|---|---|---|
| P5, P14, P63 | The first `lost-store-3` and `last-copy-3` | After a blackout, two of the three nodes of a log stayed away. Volumes still waited after 120 s, and status named the nodes | A limit, which the manual had stated too kindly: a volume goes on after `rebuild_after` only if one node is absent. The manual is mended. The trials now bring those nodes back blank, as `blackout` does |
| P15 | `owners-3` | Four times a writer of a shared volume was disconnected after its owner had died. Two of them accepted late writes, and had a write under way | The decided limit |
| P20 | `tight-3` | 18 trims and zeroings got ENOSPC on a full cell. Each began or ended within a block | The decided limit |
| P52 | `cells-2` | With one cell down and the directory restarted, no volume was created | The decided limit |
| P4 | `small-2` | Four writes seemed to lack headroom | The audit was wrong. The controller's log has the third node back 3 ms before the first of them, while a status was still on its way. A shortage now ends when the last status that shows it was asked for |

## Power cuts

Killing a process keeps the page cache, so no earlier trial could show a missing sync. `power` and `last-copy` put a small FUSE file system under each node, which logs the old bytes of every write until the next sync.
A write with `O_DSYNC` makes only itself durable. Just before a cut, half of the syncs hang, so that an answer which does not wait for its sync has time to reach the client.
Each disk then loses all of that, some pages or nothing, or each of its sectors gets any content that it has had since it was durable.

No run lost a write, and the scrub at the end of `power` found no damage. As a control, the cache once ignored `O_DSYNC`. After a single cut, status said that five or more volumes might have lost their last writes, so the trial can fail.

## What was not judged

- No run exercised P31, P42, P57 to P62 or P65. No trial does damage beyond the policy, so lost slots were not tried. P68 was judged only for a late node.
- These trials were not run: `abandon`, `absent`, `addresses`, `away`, `backup`, `bound`, `destroy`, `drain`, `full-snapshots`, `full-twice`, `greedy`, `new-store`, `outage`, `policy`, `priorities`, `racks`, `restless`, `restored-cell` and `unattended`.
- The upgrade ran once, on the first build, with one cell and without TLS. No store was erased under TLS, or in a cell of fewer than eight nodes.
- Power cuts take nothing from etcd or from an embedded store, and their disks cannot discard.
- Nothing after 563dc564 was run.

# The check of the promises, at d428455d

Somebody who wrote none of Weir's code checked a release build of d428455d against [the frozen list](../audit/PROMISES.md), with [the audit](../audit/README.md) and a new seed.
**No acknowledged write was lost, no read was wrong, and no process panicked. Seven promises are broken, 52 held, and P59 to P61 were not judged.**
They are the seven that the audit broke at e3111270, and each break is a known issue.

    audit/audit all --jobs 10 --seed 11201 --weir weir-d428455d --last-release weir-6ad5a2e

All 75 trials ran once, unchanged, in 13 minutes on a busy machine, and all finished. 62 broke nothing, and 13 broke a promise. They had 1,313 recorded faults, 8,235 commands and
3,564,469 requests, of which 1,004,721 were acknowledged writes, trims and zeroings. Only the audit was run: the first review's scripts were not, and the fixes since e3111270 got no trial of their own.

## What is broken at d428455d

| Promise | Trial | Evidence | Cause, and [known issue](../docs/reference/known-issues.md) |
|---|---|---|---|
| P20 | `full-snapshots` and `tight`, each `-2` and `-3`, and `outage-2` | Trims and zeroings of parts of blocks got ENOSPC while the cell was full, or the disks of four of eight nodes took no writes | A part of a block that a snapshot holds [takes a new block](bugs/trims-of-shared-blocks.md#what-is-left) (P20) |
| P20 | `small-3`, `outage-2` and `-3` | So did those of whole blocks, while two nodes were left for 3 copies, or no disk took writes | A trim's record [needs all its copies](bugs/repair-takes-all-room.md) (P20) |
| P16, P14, P5 | `absent-3` | After a blackout that one node stayed away from, volumes with 3 copies served only after 49 s, and status gave no bound | The takeover [waits for the third copy](bugs/guessed-log-end.md#what-could-not-be-kept) (P16) |
| P15 | `owners-2` and `-3` | Eight times a client of a healthy gateway was disconnected: seven after another gateway was killed, and one after an orderly stop. None had accepted late writes | A new owner [does not know who wrote what](bugs/owner-dies-under-a-write.md#why-a-new-owner-closes-older-connections) (P15) |
| P52 | `cells-2` and `-3` | With one of two cells down and the directory restarted, no volume could be created in the other | The directory [must hear that cell first](bugs/silent-cell.md#what-cannot-be-fixed) (P52) |
| P25 | `upgrade-3` | Before `upgrade finish`, a node did not take a blank spindle by itself | Blank disks are [taken in time only from version 9](bugs/late-disks.md#blank-files-before-an-upgrade-is-finished-p25) (P25) |

## Every promise at d428455d

"Held" speaks only of these runs. The known issues name ways to break several of these promises that no trial met.

| | Verdict | On what |
|---|---|---|
| P1 | Held | 197,598 reads, 9 checks |
| P2 | Held | 1,212,138 reads. L3 is open |
| P3 | Held | 1,004,721 writes, 1,801,874 reads |
| P4 | Held | 10,573 samples of placement, 9,822 samples of headroom |
| P5 | **Broken** | 97 timed recoveries. Only as P16 |
| P6 | Held | 180,093 trims and zeroings, 431,223 unaligned changes |
| P7 | Held | 109,962 abandoned writes |
| P8 | Held | 97,856 abandoned writes |
| P9 | Held | 11,395 writes that had to fail |
| P10 | Held | 872 writes that had to fail |
| P11 | Held | 2,132 ended attachments, 484 writes that had to fail. W2 is open |
| P12 | Held | 383,100 reads |
| P13 | Held | 3,315,821 answers, 1,313 faults. P13 is open |
| P14 | **Broken** | 3,280,676 requests that ended. Only as P16. The limit was 20 s, so the 10 s were not judged |
| P15 | **Broken** | 267 connections that lived through faults |
| P16 | **Broken** | 108,500 reads, 1 check |
| P17 | Held | 1,197 logs |
| P18 | Held | 2 checks |
| P19 | Held | 57 offers that were taken up |
| P20 | **Broken** | 137,210 answers on a full cell, 83,079 refusals, 4 checks |
| P21 | Held | 118,224 requests that ended, 3 checks |
| P22 | Held | 95 checks |
| P23 | Held | 720 checks. Flash was not measured |
| P24 | Held | 1 check. Rebalancing was not judged |
| P25 | **Broken** | 962,572 reads, 19 checks |
| P26 | Held | 335,928 reads, 64 checks |
| P27 | Held | 10 checks |
| P28 | Held | 98,053 reads, 8,452 extents encoded |
| P29 | Held | 14 drains. P29 is open |
| P30 | Held | 590 samples, 97 timed recoveries |
| P31 | Held | 3 checks |
| P32 | Held | 1 check |
| P33 | Held | 2 checks, 31,991 reads |
| P34 | Held | 38,846 reads |
| P35 | Held | 1,128 snapshots |
| P36 | Held | 218 groups taken together, 64 checks |
| P37 | Held | 520,316 reads of snapshots, 239 writes to snapshots |
| P38 | Held | 205 clones, 75 checks |
| P39 | Held | 245 rollbacks |
| P40 | Held | 5 checks |
| P41 | Held | 214 maps. The documented backups were not tried |
| P42 | Held | 12 checks |
| P43 | Held | 70 volumes brought back |
| P44 | Held | 75 checks, 8,789 reads. Growing was not tried |
| P45 | Held | 27 checks |
| P46 | Held | 2 checks |
| P47 | Held | 4 checks |
| P48 | Held | 57,636 reads, 34 checks. M3 and M9 are open |
| P49 | Held | 57,601 reads, 24 checks. M12 and P49 are open |
| P50 | Held | 29,909 reads. Slow commits were not tried |
| P51 | Held | 2 checks. Wrong clocks were not tried |
| P52 | **Broken** | 65,581 reads, 86 checks |
| P53 | Held | 165,802 reads, 16 checks |
| P54 | Held | 4 checks. S2 is open |
| P55 | Held | 16 checks |
| P56 | Held | 2 checks. Renewal and expiry were not tried, and S7 is open |
| P57 | Held | 21 checks |
| P58 | Held | 16 checks |
| P59 | Not judged | The README lists it as missed |
| P60 | Not judged | |
| P61 | Not judged | |
| P62 | Held | 10 checks. Idle nodes only |

# The check of the promises, at e3111270

Somebody who wrote none of Weir's code checked a release build of e3111270 against [the frozen list](../audit/PROMISES.md), with [the audit](../audit/README.md) and a new seed.
**No acknowledged write was lost, no read was wrong, and no process panicked. Seven promises are broken, 52 held, and P59 to P61 were not judged.**
They are the seven that the audit broke at 6663baf, and each break is a known issue.

    audit/audit all --jobs 8 --seed 10901 --weir weir-e3111270 --last-release weir-6ad5a2e

All 75 trials ran once, unchanged, in 16 minutes on a busy machine, and all finished. 61 broke nothing, and 14 broke a promise. They had 1,267 recorded faults, 8,061 commands and
3,323,900 requests, of which 956,025 were acknowledged writes, trims and zeroings.

## What is broken at e3111270

| Promise | Trial | Evidence | Cause, and [known issue](../docs/reference/known-issues.md) |
|---|---|---|---|
| P20 | `full-snapshots`, `tight` and `outage`, each `-2` and `-3` | Trims and zeroings of parts of blocks got ENOSPC while the cell was full or lacked its headroom | A part of a block that a snapshot holds [takes a new block](bugs/trims-of-shared-blocks.md#what-is-left) (P20) |
| P20 | `tight-2` | So did ten of whole blocks, within 2 s, when a full cell had lost a spindle and a node was down. Their volumes all shared blocks with snapshots | The loss [left the headroom and nothing else](bugs/trims-of-shared-blocks.md#what-is-left) (P20) |
| P20 | `small-3`, `outage-2` and `-3` | Any trim or zeroing got ENOSPC while two nodes were left for 3 copies, or no disk took writes | A trim's record [needs all its copies](bugs/repair-takes-all-room.md) (P20) |
| P16, P14, P5 | `absent-3` | After a blackout that one node stayed away from, volumes with 3 copies served only after 52 s, and status gave no bound | The takeover [waits for the third copy](bugs/guessed-log-end.md#what-could-not-be-kept) (P16) |
| P15 | `owners-2` and `-3`, `sharing-3` | 17 times a client of a healthy gateway was disconnected: 12 after another gateway was killed, 4 after a freeze, and 1 after an orderly stop. Six had accepted late writes, and had overlapping writes under way | A new owner [does not know who wrote what](bugs/owner-dies-under-a-write.md#why-a-new-owner-closes-older-connections) (P15) |
| P52 | `cells-2` and `-3` | With one of two cells down and the directory restarted, no volume could be created in the other | The directory [must hear that cell first](bugs/silent-cell.md#what-cannot-be-fixed) (P52) |
| P25 | `upgrade-2` | Before `upgrade finish`, a node did not take a blank spindle by itself | Blank disks are [taken in time only from version 9](bugs/late-disks.md#blank-files-before-an-upgrade-is-finished-p25) (P25) |

**An earlier check on the same day, at bd80f25f,** ran the same 75 trials with seed 10601. It lost no acknowledged write and had no wrong read or panic, and 15 trials broke the same promises except P25.
Two of its breaks went beyond what the known issues then said. In `late-disks-3`, trims of parts of blocks got ENOSPC in a nearly empty cell whose headroom was broken (P20). In `sharing-2`, an owner's freeze of over 5 s
cost a client of another gateway its connection (P15). Scripts showed both at 6663baf too. Neither has been mended, and the known issues now describe them.

## The first review's scripts at e3111270

The outside check of one writer at a time passed. So did 72 of the 78 scripts that show the bugs of 6ad5a2e. That of R4, which broke P29 at 6663baf, passed, and did so in 8 more runs. It had failed only now and then, so that proves little.
The other six fail [for the same reasons as at 6663baf](#the-first-reviews-scripts-at-6663baf). H6 gives up during the wait for the third copy (P16). M10 and both of M14 look for words that status no longer has, and adjusted copies pass.
H1 and R2 no longer set their scenes, and show nothing. The tests that came with that review are all in the project and none is marked to fail, but they were not run in this check.

## Every promise at e3111270

"Held" speaks only of these runs. The known issues name ways to break several of these promises that no trial met.

| | Verdict | On what |
|---|---|---|
| P1 | Held | 178,765 reads, 9 checks |
| P2 | Held | 1,135,775 reads. L3 is open |
| P3 | Held | 956,025 writes, 1,728,738 reads |
| P4 | Held | 10,324 samples of placement, 9,589 samples of headroom |
| P5 | **Broken** | 92 timed recoveries. Only as P16 |
| P6 | Held | 174,949 trims and zeroings, 411,268 unaligned changes |
| P7 | Held | 110,323 abandoned writes |
| P8 | Held | 96,540 abandoned writes |
| P9 | Held | 11,736 writes that had to fail |
| P10 | Held | 906 writes that had to fail |
| P11 | Held | 2,095 ended attachments, 475 writes that had to fail. W2 is open |
| P12 | Held | 359,252 reads |
| P13 | Held | 3,077,807 answers, 1,267 faults. P13 is open |
| P14 | **Broken** | 3,053,891 requests that ended. Only as P16. The limit was 20 s, so the 10 s were not judged |
| P15 | **Broken** | 303 connections that lived through faults |
| P16 | **Broken** | 127,264 reads, 1 check |
| P17 | Held | 1,197 logs |
| P18 | Held | 2 checks |
| P19 | Held | 97 offers that were taken up |
| P20 | **Broken** | 112,608 answers on a full cell, 83,573 refusals, 4 checks |
| P21 | Held | 107,489 requests that ended, 3 checks |
| P22 | Held | 95 checks |
| P23 | Held | 720 checks. Flash was not measured |
| P24 | Held | 1 check. Rebalancing was not judged |
| P25 | **Broken** | 867,679 reads, 14 checks |
| P26 | Held | 249,975 reads, 59 checks |
| P27 | Held | 10 checks |
| P28 | Held | 86,131 reads, 7,993 extents encoded |
| P29 | Held | 12 drains. P29 is open |
| P30 | Held | 649 samples, 92 timed recoveries |
| P31 | Held | 3 checks |
| P32 | Held | 1 check |
| P33 | Held | 2 checks, 35,837 reads |
| P34 | Held | 59,361 reads |
| P35 | Held | 1,000 snapshots |
| P36 | Held | 169 groups taken together, 33 checks |
| P37 | Held | 403,805 reads of snapshots, 259 writes to snapshots |
| P38 | Held | 229 clones, 75 checks |
| P39 | Held | 274 rollbacks |
| P40 | Held | 5 checks |
| P41 | Held | 192 maps. The documented backups were not tried |
| P42 | Held | 12 checks |
| P43 | Held | 83 volumes brought back |
| P44 | Held | 75 checks, 8,198 reads. Growing was not tried |
| P45 | Held | 24 checks |
| P46 | Held | 2 checks |
| P47 | Held | 4 checks |
| P48 | Held | 47,570 reads, 29 checks. M3 and M9 are open |
| P49 | Held | 64,954 reads, 24 checks. M12 and P49 are open |
| P50 | Held | 37,419 reads. Slow commits were not tried |
| P51 | Held | 2 checks. Wrong clocks were not tried |
| P52 | **Broken** | 75,184 reads, 86 checks |
| P53 | Held | 166,286 reads, 16 checks |
| P54 | Held | 4 checks. S2 is open |
| P55 | Held | 16 checks |
| P56 | Held | 2 checks. Renewal and expiry were not tried, and S7 is open |
| P57 | Held | 21 checks |
| P58 | Held | 16 checks |
| P59 | Not judged | The README lists it as missed |
| P60 | Not judged | |
| P61 | Not judged | |
| P62 | Held | 10 checks. Idle nodes only |

# The check of the promises, at 6663baf

Somebody who wrote none of Weir's code checked a release build of 6663baf against [the frozen list](../audit/PROMISES.md), with [the audit](../audit/README.md) and a new seed.
**No acknowledged write was lost, no read was wrong, and no process panicked. In the audit seven promises are broken, 52 held, and P59 to P61 were not judged.**
Each of the seven is a known issue, and was broken at 29591a4 too. Outside the audit, [a script](#the-first-reviews-scripts-at-6663baf) broke an eighth, P29, with disk drains that were given together.

    audit/audit all --jobs 8 --seed 9401 --weir weir-6663baf --last-release weir-6ad5a2e

All 75 trials ran once, unchanged, in 16 minutes on a busy machine, and all finished. 62 broke nothing, and 13 broke a promise. They had 1,310 recorded faults, 9,570 commands and
4,010,942 requests, of which 1,161,067 were acknowledged writes, trims and zeroings.

## What is broken at 6663baf

| Promise | Trial | Evidence | Cause, and [known issue](../docs/reference/known-issues.md) |
|---|---|---|---|
| P20 | `full-snapshots-2` and `-3`, `tight-2` and `-3` | On a full cell, trims and zeroings got ENOSPC. Each of them covered a part of a block, and none of whole blocks was refused | A part of a block that a snapshot holds [takes a new block](bugs/trims-of-shared-blocks.md#what-is-left) (P20) |
| P20 | `outage-2` | So did those of parts of blocks while the disks of four of eight nodes took no writes. The cell was far from full, but refused new data for lack of headroom | The same |
| P20 | `small-3`, `outage-2` and `-3` | Trims and zeroings of whole blocks got ENOSPC too, while two nodes were left for 3 copies, or no disk took writes | A trim's record [needs all its copies](bugs/repair-takes-all-room.md) (P20) |
| P16, P14, P5 | `absent-3` | After a blackout that one node stayed away from, volumes with 3 copies waited for 48 s, and status gave no bound | The takeover [waits for the third copy](bugs/guessed-log-end.md#what-could-not-be-kept) until `rebuild_after` has passed (P16) |
| P15 | `owners-2`, `owners-3` | Seven times an attached client of a healthy gateway was disconnected when another gateway went. Six were of VMs that wrote only their own blocks. Five followed a kill, and two came when the owner was stopped in good order | A new owner [does not know who wrote what](bugs/owner-dies-under-a-write.md#why-a-new-owner-closes-older-connections) (P15). An owner that hands its volumes back does not pass that on either |
| P52 | `cells-2`, `cells-3` | With one of two cells down and the directory restarted, no volume could be created in the other | The directory [must hear that cell first](bugs/silent-cell.md#what-cannot-be-fixed) (P52) |
| P25 | `upgrade-3` | Before `upgrade finish`, two nodes did not take a blank spindle and a blank flash device in time | Blank disks are [taken in time only from version 9](bugs/late-disks.md#blank-files-before-an-upgrade-is-finished-p25) (P25) |

**What differs from 29591a4.** Four more promises held: P3, P8, P22 and P57. The audit has changed for three of them. The VMs that overwrite each other and must keep their connections now accept late writes, and
the trials that restore a store now run `weir metadata finish-restore`, which [is weaker](replaced-tests.md) in three of them. The seed differs, so one trial's change may be chance.

**An earlier check, at a0c4f3c,** ran the same 75 trials with seed 9101, lost no acknowledged write, and broke these seven promises and also P49 and P13, since in `restored-cell-3` a volume that no client had changed since the backup gave EIO, which is still a known issue.
A trial of that tester's own broke P27 and P2 too, with [a bad sector in a spindle's table](bugs/unscrubbed-tables.md) that outlived every scrub, which has been mended since and which the audit does not try.

## The first review's scripts at 6663baf

The outside check of one writer at a time passed. So did 71 of the 78 scripts that show the bugs of 6ad5a2e. The tests that came with that review are all in the project and none is marked to fail, but they were not run in this check.

**One script shows that R4 is not quite mended, which was not a known issue.** Of six disk drains that were given together, three were accepted where two fit, and the cell then refused all writes for lack of headroom.
That happened again in 2 of 30 further runs. The controller had heard of each earlier drain by then. The likely cause, which was only read, is that `after_shrinking` does not count what earlier drains have yet to move. It breaks P29, which the audit's own trials do not show.

| The other six | Why they fail |
|---|---|
| H6 | It gives up during the wait for the third copy (P16) |
| M14, twice | They look for advice that status now words differently. Copies that look for `finish-restore` pass |
| M10 | The stray node is now turned away by its cluster's name, so status does not name it. A copy that leaves the name out passes |
| H1 | It asks for more than the 100,000 snapshots that a cell may now have, so it shows nothing |
| R2 | It wants P19 to be judged as held, and its short trial did not exercise P19 |

## Every promise at 6663baf

"Held" speaks only of these runs.

| | Verdict | On what | Note |
|---|---|---|---|
| P1 | Held | 210,716 reads, 12 checks | |
| P2 | Held | 1,459,046 reads | What is left of L3 is open, and no trial tries it |
| P3 | Held | 1,161,067 writes, 2,110,874 reads | |
| P4 | Held | 11,095 samples of placement, 10,211 samples of headroom | |
| P5 | **Broken** | 93 timed recoveries | Only as P16 |
| P6 | Held | 212,471 trims and zeroings, 506,568 unaligned changes | |
| P7 | Held | 126,156 abandoned writes | |
| P8 | Held | 106,421 abandoned writes | |
| P9 | Held | 16,118 writes that had to fail | |
| P10 | Held | 938 writes that had to fail | |
| P11 | Held | 2,505 ended attachments, 868 writes that had to fail | W2 is open, and no trial tries it |
| P12 | Held | 435,197 reads | |
| P13 | Held | 3,737,118 answers, 1,310 faults | It was broken at a0c4f3c, and P13 and P49 are open |
| P14 | **Broken** | 3,700,664 requests that ended | Only as P16. The limit was 20 s, so the 10 s were not judged |
| P15 | **Broken** | 315 connections that lived through faults | |
| P16 | **Broken** | 114,011 reads, 1 check | |
| P17 | Held | 1,197 logs | |
| P18 | Held | 2 checks | |
| P19 | Held | 41 offers that were taken up | |
| P20 | **Broken** | 141,127 answers on a full cell, 94,766 refusals, 4 checks | |
| P21 | Held | 131,220 requests that ended, 3 checks | |
| P22 | Held | 95 checks | |
| P23 | Held | 720 checks | Flash was not measured |
| P24 | Held | 1 check | Rebalancing was not judged |
| P25 | **Broken** | 1,166,338 reads, 21 checks | |
| P26 | Held | 390,583 reads, 61 checks | |
| P27 | Held | 11 checks | Damaged tables were not tried |
| P28 | Held | 93,306 reads, 8,670 extents encoded | |
| P29 | **Broken** | 14 drains | Only by the script of R4. It held in the audit |
| P30 | Held | 93 timed recoveries, 647 samples | |
| P31 | Held | 3 checks | The share was judged only by the bound |
| P32 | Held | 1 check | |
| P33 | Held | 2 checks, 42,289 reads | |
| P34 | Held | 38,580 reads | |
| P35 | Held | 1,412 snapshots | |
| P36 | Held | 299 groups taken together, 67 checks | |
| P37 | Held | 477,060 reads of snapshots, 315 writes to snapshots | |
| P38 | Held | 300 clones, 75 checks | |
| P39 | Held | 296 rollbacks | |
| P40 | Held | 3 checks | |
| P41 | Held | 238 maps | The documented backups were not tried |
| P42 | Held | 12 checks | |
| P43 | Held | 94 volumes brought back | |
| P44 | Held | 75 checks, 11,103 reads | Growing was not tried |
| P45 | Held | 25 checks | |
| P46 | Held | 2 checks | |
| P47 | Held | 2 checks | |
| P48 | Held | 60,191 reads, 33 checks | M3 and M9 are open, and no trial met them |
| P49 | Held | 71,281 reads, 24 checks | It was broken at a0c4f3c. M12 and P49 are open, and no trial met them |
| P50 | Held | 32,121 reads | Slow commits were not tried |
| P51 | Held | 2 checks | Wrong clocks were not tried |
| P52 | **Broken** | 83,290 reads, 86 checks | |
| P53 | Held | 189,076 reads, 16 checks | Both upgrades came to their end |
| P54 | Held | 4 checks | S2 is open |
| P55 | Held | 16 checks | |
| P56 | Held | 2 checks | Renewal and expiry were not tried, and S7 is open |
| P57 | Held | 21 checks | |
| P58 | Held | 16 checks | |
| P59 | Not judged | | The README lists it as missed |
| P60 | Not judged | | |
| P61 | Not judged | | |
| P62 | Held | 10 checks | Idle nodes only, not idle volumes |

# The check of the promises, at 29591a4

Somebody who wrote none of Weir's code repeated [the check below](#the-check-of-the-promises-at-2683c00) on a release build of 29591a4, made without link-time optimization, and with a new seed.
**No acknowledged write was lost, and no process panicked. Eleven promises are broken, 48 held, and P59 to P61 were not judged.**
The only wrong read was one late write between two VMs on a shared volume. Each of the eleven was broken at 2683c00 too.

    audit/audit all --jobs 9 --seed 2811 --weir weir-29591a4 --last-release weir-6ad5a2e

All 75 trials ran once, unchanged, in 15 minutes on a busy machine. 56 broke nothing, 18 broke a promise, and one did not finish. They had 1,308 recorded faults, 8,475 commands and
3,646,155 requests, of which 1,059,718 were acknowledged writes, trims and zeroings.

**`slip-3` stopped after 32 s, in its second round, at a bug of the audit:** `Load.take` can choose three volumes, and that trial gives it two. It had broken nothing by then, and was not run again. `Load.take` has since been made to choose no more than there are.

| Promise | Trial | Evidence | [Known issue](../docs/reference/known-issues.md) |
|---|---|---|---|
| P3, P8 | `sharing-3` | Once, a write that one VM had given up on replaced a later one through another attachment | W1 |
| P20 | `full-snapshots-2` and `-3`, `tight-2` and `-3` | On a full cell, trims and zeroings of volumes with snapshots, and of clones, got ENOSPC | P20, added after this check. The runbook and the changelog give it as [a cost of the fix for H3](bugs/trims-of-shared-blocks.md) |
| P20 | `small-3`, `full-twice-3`, `outage-2` and `-3` | They got ENOSPC after two losses, or when the disks of many nodes took no writes | P20, which has named disks that refuse writes since this check |
| P57 | `greedy-3` | A gateway grew by 1.18 GB while others were flooded | P57 |
| P16, P14, P5 | `absent-3` | After a blackout that one node stayed away from, volumes with 3 copies waited for 48 s, and status gave no bound | P16 |
| P15 | `owners-2`, `owners-3` | Once in each, an attached client of a healthy gateway was disconnected when another gateway was killed | P15 |
| P52 | `cells-2`, `cells-3` | With one cell down and the directory restarted, no volume could be created in the other | P52 |
| P22 | `backup-2`, `backup-3` | After a restore, 2 to 3 MB stayed in use with no volumes | P22 |
| P25 | `upgrade-3` | Before `upgrade finish`, a node did not take its two blank spindles in time | P25 |
| P5 | `full-twice-3` | A bound of 25 s was withdrawn for lack of room | P5 |

**What differs from 2683c00.** Five more promises held. Both upgrades went forward, back, forward again and through `upgrade finish` (P53, P17). Both `killed-store` trials were restored
with no error (P49, P13). All 77 offers of room that were taken up were kept (P19). `late-disks-2` no longer broke P20, and `owners-2` now broke P15 too. The seed differs, so one trial's change may be chance.

# The check of the promises, at 2683c00

Somebody who wrote none of Weir's code checked a release build of 2683c00 against [the frozen list](../audit/PROMISES.md), with [the audit](../audit/README.md).
**No acknowledged write was lost, and no process panicked. Sixteen promises are broken, 43 held, and three were not judged.**
The only wrong reads were three late writes between two VMs on a shared volume. Two breaks are new and grave: going back to the last release stopped the cell, and
the restore of a killed cell gave I/O errors.

    audit/audit all --jobs 9 --seed 2801 --weir weir-2683c00 --last-release weir-6ad5a2e

That runs all 75 trials, of which 23 are new, and took 17 minutes. 53 broke nothing, and the two upgrades could not finish. They had 1,126 recorded faults, 6,341 commands and 2,511,602 requests,
of which 742,074 were acknowledged writes, trims and zeroings. The machine had 32 cores and a load of up to 130, but no verdict below is a near miss in time.

**The upgrade has been mended since.** A debug build of 6c1cd59 passed both `upgrade` trials with the same seed: forward, back, forward again and through `upgrade finish`.
It also ran `small` and `killed-store-2`, which broke the same promises as below. The other 70 trials were not repeated.

## What is broken

All have seed 2801.

| Promise | Trial | Evidence | Cause |
|---|---|---|---|
| P53, P17, P14, P5 | `upgrade-2`, `upgrade-3` | On the way back, each controller of 6ad5a2e exited at a record `u/…` that it does not know, and nothing was served again | The fix for L11 touched such records before version 9 was on. 0bb114e mends it |
| P49, P13 | `killed-store-2`, `killed-store-3` | A cell was killed under load, backed up and restored, with no change in between. Its busy volumes gave EIO until `weir volume accept-loss`, after which nothing was missing | [A cost of the fix for M5](bugs/restore-serves-old-bytes.md): an empty open extent looks like a deleted one. 6ad5a2e passes, and so does a cell that is stopped in good order |
| P3, P8 | `sharing-3` | Three times, a write that one VM had given up on replaced a later change through another attachment | What is left of W1 |
| P20 | `full-snapshots-2` and `-3`, `tight-2` and `-3`, `late-disks-2` | Trims and zeroings of volumes with snapshots got ENOSPC. In `late-disks-2` the cell was far from full, but five of ten nodes lacked their spindles | [A cost of the fix for H3](bugs/trims-of-shared-blocks.md) |
| P20 | `small-3`, `full-twice-3`, `outage-2` and `-3` | They got ENOSPC after two losses, or while no disk took writes | [A cost of the fix for H4 and H5](bugs/full-cell-hangs.md). They used to wait |
| P57 | `greedy-3` | While 200 clients of one gateway read no replies, another gateway grew by 1.28 GB. The flooded ones grew by 0.53 GB at most | Probably the requests that are forwarded to an owner hold more than they count as, since their bound is 768 MiB. It was not traced. The check allows 1,124 MiB |
| P16, P14, P5 | `absent-3` | After a blackout that one node stayed away from, volumes with 3 copies waited for 48 s, with a `rebuild_after` of 45 s | The 15 s were given up to fix L7 |
| P15 | `owners-3` | Twice an attached client of a healthy gateway was disconnected when another gateway was killed or frozen. In one case only that VM wrote those blocks | [What is left of P15](bugs/owner-dies-under-a-write.md) |
| P52 | `cells-2`, `cells-3` | With one cell down and the directory restarted, no volume could be created in the other. Existing volumes were always served | The directory waits until it has heard every cell |
| P19 | `small-2` | While one of three nodes was suspect, status offered 157 MB, and a write was refused after 7 MB, once the node was lost | Status counts on the suspect node's return. So it is at 6ad5a2e |
| P22 | `backup-2`, `backup-3` | After a restore, 2 to 3 MB stayed in use with no volumes | Pieces from after the backup are never deleted, by design, and status says so |
| P25 | `upgrade-3` | While releases were mixed, a blank flash device was not taken within 15 s | [It waits for ten minutes](bugs/late-disks.md) until version 9 is on |
| P5 | `full-twice-3` | A bound of 24 s was withdrawn for lack of room, after the two largest nodes of a full cell were destroyed | The headroom is for one node, but a bound was stated while both were suspect |

Outside mixed releases, no blank disk needed `weir disk add`. No trial needed `node forget --lose-data`.

## Every promise

"Held" speaks only of these runs.

| | Verdict | On what | Note |
|---|---|---|---|
| P1 | Held | 117,368 reads, 9 checks | |
| P2 | Held | 689,589 reads | What is left of L3 is open, and no trial tries it |
| P3 | **Broken** | 742,074 writes, 1,225,706 reads | Only as P8 |
| P4 | Held | 9,611 samples of placement, 8,854 samples of headroom | |
| P5 | **Broken** | 107 timed recoveries, 2 checks | |
| P6 | Held | 129,973 trims and zeroings, 305,309 unaligned changes | |
| P7 | Held | 79,593 abandoned writes | |
| P8 | **Broken** | 74,187 abandoned writes | |
| P9 | Held | 7,644 writes that had to fail | |
| P10 | Held | 733 writes that had to fail | |
| P11 | Held | 1,636 ended attachments, 361 writes that had to fail | W2 is open, and no trial tries it |
| P12 | Held | 292,515 reads | |
| P13 | **Broken** | 2,315,158 answers, 1,126 faults | Only after the restore of a killed cell |
| P14 | **Broken** | 2,296,089 requests that ended | The limit was 20 s, so the 10 s were not judged |
| P15 | **Broken** | 257 connections that lived through faults | |
| P16 | **Broken** | 93,346 reads, 1 checks | |
| P17 | **Broken** | 1,197 logs | Only the last release's controllers exited. Noise was sent to every port |
| P18 | Held | 2 checks | |
| P19 | **Broken** | 136 offers that were taken up | |
| P20 | **Broken** | 88,126 answers on a full cell, 56,014 refusals, 4 checks | |
| P21 | Held | 75,083 requests that ended, 3 checks | |
| P22 | **Broken** | 73 checks | |
| P23 | Held | 700 checks | Flash was not measured |
| P24 | Held | 1 checks | Rebalancing was not judged |
| P25 | **Broken** | 518,831 reads, 22 checks | |
| P26 | Held | 150,010 reads, 45 checks | |
| P27 | Held | 7 checks | |
| P28 | Held | 85,959 reads, 7,210 extents encoded | |
| P29 | Held | 11 drains | |
| P30 | Held | 107 timed recoveries, 482 samples | |
| P31 | Held | 3 checks | The order and the pause. The share was judged only by the bound |
| P32 | Held | 1 checks | |
| P33 | Held | 2 checks, 30,560 reads | |
| P34 | Held | 29,109 reads | |
| P35 | Held | 744 snapshots | |
| P36 | Held | 124 groups taken together, 27 checks | |
| P37 | Held | 363,013 reads of snapshots, 135 writes to snapshots | |
| P38 | Held | 73 checks, 117 clones | |
| P39 | Held | 146 rollbacks | |
| P40 | Held | 5 checks | |
| P41 | Held | 105 maps | The documented backups were not tried |
| P42 | Held | 12 checks | |
| P43 | Held | 45 volumes brought back | |
| P44 | Held | 73 checks, 7,714 reads | Growing was not tried |
| P45 | Held | 17 checks | |
| P46 | Held | 2 checks | |
| P47 | Held | 4 checks | |
| P48 | Held | 63,967 reads, 30 checks | M3 and M9 are open, and no trial met them |
| P49 | **Broken** | 59,992 reads, 26 checks | M12 and M14 are open, and no trial met them |
| P50 | Held | 33,647 reads | Slow commits were not tried |
| P51 | Held | 2 checks | Wrong clocks were not tried |
| P52 | **Broken** | 57,974 reads, 86 checks | |
| P53 | **Broken** | 78,385 reads, 5 checks | Neither upgrade came to its end |
| P54 | Held | 4 checks | S2 is open |
| P55 | Held | 16 checks | |
| P56 | Held | 2 checks | Renewal and expiry were not tried |
| P57 | **Broken** | 21 checks | |
| P58 | Held | 16 checks | |
| P59 | Not judged | | The README lists it as missed |
| P60 | Not judged | | |
| P61 | Not judged | | |
| P62 | Held | 10 checks | Idle nodes only, not idle volumes |

## The new trials

They are `cells`, `restored-cell`, `new-store`, `killed-store`, `backup`, `unattended`, `blank`, `owners`, `priorities`, `full-snapshots`, `greedy`, `nudge` and `checked-jobs`. Five were also run on 6ad5a2e.

| Trial | What 6ad5a2e broke |
|---|---|
| `unattended` | P5: open extents were not repaired without a gateway |
| `greedy` | P57, P14: a gateway grew by 1.42 GB, and other clients waited for 52 s |
| `full-snapshots` | P20: overwrites waited for a node in maintenance (H4). It passed until that limit was cut from 75 s to 20 s, and it does not show H3 |
| `cells`, `killed-store` | Nothing |

## What was changed in the old trials

- **A hang-up is excused only by a recent fault of the client's own gateway,** and no longer by any in the connection's life. That found the break of P15.
- **An exit during an upgrade breaks P53 too.** The records were judged again after these two changes.
- **Every blank disk must be taken unaided.** That came with the fix for P25, in d536935. It allows 15 s where a node with blank spindles had none, and now covers flash and single spindles too.

## Earlier checks

| Build | Runs | Broken | Not judged |
|---|---|---|---|
| f7b117f | 75, with seeds 2701 and 2702 | P3 and P8 (W1), P5, P14, P15, P16, P19, P25, P45 (R4) | P31, P42, P49, P52, P57 to P62 |
| 7add7dd | 52, with seed 2704 | The same but P25 | The same |
| 54fe020, a debug build | 12, with seed 2706 | P45, and P5, P14 and P25 by the wait for `weir disk add` | |

In none of them was an acknowledged write lost, and every upgrade held. The trials that were new then showed these bugs of 6ad5a2e: `names` L1, `addresses` L2, `late-disks` L3, `outage` L4,
`policy` L5, `racks` L6, `away` L11, `tenants` S1, and `slip` the refusal of the right store. One old trial was changed: the client of `abandon` connects again if its later connection is closed, since no late write could be seen otherwise.

## New seeds at 1749a3cf

Of 2,596 ordinary seeds from 77000000 on, one failed: 77002226 ended with pieces that a recovery had left behind, which is a known issue. They took 343 s on 18 cores.
