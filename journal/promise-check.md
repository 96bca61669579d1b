# The check of the promises, at f7b117f

Somebody who wrote none of Weir's code checked a release build of f7b117f against [the frozen list](../audit/PROMISES.md), with [the audit](../audit/README.md).
**No acknowledged write was lost, no request got an I/O error, and no process panicked. Nine promises are broken, 43 held, and ten were not judged.**
One break is a late write, between two clients of a shared volume. The others are waits, disconnections and untrue reports.

    WEIR=target/release/weir WEIR_LAST=weir-6ad5a2e audit/audit all --jobs 7 --seed 2701

That runs all 52 trials, and took 17 minutes on a busy machine with 32 cores. Seed 2702 then ran 22 of them: `upgrade`, `slip`, `late-disks`, `mixed`, `crash`, `addresses`, `sharing`,
`away`, `outage`, `names`, `tenants` and `overlap`. `crash-2` did not finish with seed 2701, and was run once more with an operator who adds the blank disk. Both runs count.
Together these 75 runs had 1,441 recorded faults (restarts and scrubs among them), 7,962 commands and 2,813,669 requests, of which 812,881 were acknowledged writes, trims and zeroings.

**The upgrade held,** in four runs. 6ad5a2e made each cluster and loaded it, with snapshots and stripes. It then went forward, back and forward again, process by process, and through
`upgrade finish`. The load and the faults never stopped, and disks were wiped, set back or rotted while the releases were mixed.

A debug build of the later 93cbe70 ran `upgrade-2`, `late-disks`, `slip-2`, `blackout-2` and `mixed-3` with seed 2703, and broke only P25, as below.

## The second check, at 7add7dd

All 52 trials ran again with seed 2704, on a release build that had the fixes from the reviews. 44 of them broke nothing. They had 1,058 faults and 2,956,832 answers, and again no acknowledged write was lost
to a fault, no request got an I/O error, and the upgrade held. **Eight promises were broken, 44 held, and the same ten were not judged.** P25 held only because no trial with that seed met its fault.

| Promise | Trial | Beyond what the table below has |
|---|---|---|
| P3, P8 | `sharing-2`, `sharing-3` | Three times, each between two attachments |
| P5, P14, P16 | `absent-3`, `full-twice-3`, `small-3` | In `small-3`, reads waited too |
| P15 | `sharing-2`, `small-3` | In `small-3` a gateway hung up on a waiting read of an ordinary volume, after two of four nodes had been destroyed. [That is mended](bug-endless-waits.md) |
| P19 | `small-2`, `small-3` | |
| P45 | `disks-2`, `disks-3` | |

At 062a0bb, 1,999 of 2,000 new seeds of the simulator were clean: 1,136 plain ones, 484 with snapshots and 379 with cells. [The other](bug-put-without-journal.md) found a bug, which is fixed.

## After the last fix, at 54fe020

A debug build ran `disks`, `crash`, `late-disks`, `outage`, `mixed` and `upgrade` under both policies, with seed 2706. The other 40 trials were not repeated. No read was wrong.
P45 was broken by R4, and P5, P14 and P25 by the wait for `weir disk add`. One commit earlier, a run with seed 2705 was stopped after four trials. Its `crash-3` showed that wait with 3 copies too,
when one node's flash was blank and another's copy had rotted. 1,891 more plain seeds of the simulator were clean.

## What is broken

| Promise | Trial and seed | Evidence | Bug |
|---|---|---|---|
| P3, P8 | `sharing-2` 2701 | Each VM had its own attachment. One gave up on a write behind a slow link at 25.05 s. Another zeroed those bytes from 25.31 to 25.34 s, and at 25.57 s read the abandoned write there | What is left of W1. [The design](../docs/abandoned-writes.md) allows it until the first VM is detached, and the history is linearizable, but the list does not |
| P16, P14, P5 | `absent-3` 2701 | After a blackout that one node stayed away from, volumes with 3 copies waited for 49 s, with a `rebuild_after` of 45 s | The 15 s were given up to fix L7 |
| P14, P5 | `crash-2` 2701, twice | With 2 copies, everything restarted and one node's flash came back blank. Three volumes waited until `weir disk add`, and without it until the trial ended after 120 s. After it all data was right | A cost of the fix for L3. 6ad5a2e passed this trial |
| P25 | `mixed-3`, `sharing-2`, `sharing-3`, `upgrade-2` 2702 | A node whose spindles came back blank stayed `lost` until `weir disk add` | A cost of the fix for L3 |
| P14, P5 | `small-3`, `full-twice-3` 2701 | After two losses, trims and zeroings waited for up to 53 s, until the nodes were back, and the bound was withdrawn | H5. So it is at 6ad5a2e |
| P15 | `sharing-2`, `sharing-3` 2702 | Clients of a shared volume at healthy gateways were disconnected when another gateway died, or was cut off from the others | It has no label. A gateway does not repeat a forwarded write that may have arrived, and 6ad5a2e has the same rule |
| P19 | `small-2`, `small-3` 2701 | Status offered 142 MB, and a write was refused after 6 MB | R2. So it is at 6ad5a2e |
| P45 | `disks-2`, `disks-3` 2701 | Just after a failover, `disk remove` denied a disk that was there | R4. So it is at 6ad5a2e |

## Every promise

"Held" speaks only of these runs. The README's known issues break more promises, in ways that no trial tries, and the last column names the chief ones.

| | Verdict | On what | Open all the same |
|---|---|---|---|
| P1 | Held | 198,172 reads after blackouts; 6 writes found on three nodes' disks after a new policy | |
| P2 | Held | 1,003,278 reads after losses | |
| P3 | **Broken** | Once in 1,357,557 reads, and only as P8 | |
| P4 | Held | 10,085 samples of placement, by racks too, and 9,371 of headroom | R1, R2 |
| P5 | **Broken** | In 5 of the runs. There were 121 timed recoveries | |
| P6 | Held | 134,061 trims and zeroings, 344,462 unaligned changes | |
| P7 | Held | 64,357 writes that got no answer or an error | |
| P8 | **Broken** | Once in 76,706 such writes. Never through a plain URI, or within one attachment | |
| P9 | Held | 10,006 writes that had to fail | |
| P10 | Held | 1,095 writes that had to fail | |
| P11 | Held | 2,391 ended attachments, 508 writes that had to fail | |
| P12 | Held | 309,743 reads | |
| P13 | Held | 2,621,577 answers. Writes got ENOSPC while the disks of many nodes took none, and for a second when two of eight nodes were lost | |
| P14 | **Broken** | In 5 of the runs. The limit was 20 s, so the 10 s were not judged | |
| P15 | **Broken** | 3 of 113 connections, all to shared volumes | |
| P16 | **Broken** | 82,221 reads after blackouts were right, but not within 15 s | |
| P17 | Held | 1,172 logs. No bad input was sent | |
| P18 | Held | One restart, and one frozen predecessor | |
| P19 | **Broken** | 3 times, among 90 offers | |
| P20 | Held | 85,378 answers on a full cell | H3, H4, H9 |
| P21 | Held | 67,584 requests | H4, H7 |
| P22 | Held | 74 clusters were emptied | |
| P23 | Held | 714 nodes' spindles. Flash was not measured | |
| P24 | Held | One new node. Rebalancing was not judged | |
| P25 | **Broken** | 4 nodes did not rejoin by themselves. 813,557 reads were right | |
| P26 | Held | 57 checks, 278,299 reads | |
| P27 | Held | 9 second scrubs found nothing | R10 |
| P28 | Held | 8,413 extents encoded, 96,342 reads without some nodes | |
| P29 | Held | 11 drains | M14, R4 |
| P30 | Held | 121 recoveries, 561 samples | R11 |
| P31 | Not judged | | |
| P32 | Held | One maintenance that ran out | |
| P33 | Held | One foreign disk, and 28,736 reads after nodes ran under wrong names | |
| P34 | Held | 51,496 reads during and after blackouts with late disks | L3, L7 |
| P35 | Held | 920 snapshots | |
| P36 | Held | 166 groups, 23 failed commands | |
| P37 | Held | 470,228 reads, 172 refused writes | |
| P38 | Held | 190 clones | |
| P39 | Held | 208 rollbacks | |
| P40 | Held | 9 refusals, 7 of them while the client's gateway was away | |
| P41 | Held | 160 maps. The documented backups were not tried | |
| P42 | Not judged | | |
| P43 | Held | 38 volumes brought back | |
| P44 | Held | 74 checks that conversions end, and the loss of two nodes just after one. Growing was not tried | H10 |
| P45 | **Broken** | 2 of 19 removals of disks | |
| P46 | Held | One cap through three gateways, and one race for a quota | M15 |
| P47 | Held | 8 evictions | |
| P48 | Held | 32 checks, 41,615 reads after rollbacks of the store | |
| P49 | Not judged | | |
| P50 | Held | 18,070 reads after all controllers, and etcd's majority, had stopped. Slow commits were not tried | |
| P51 | Held | One dead and one frozen leader were timed. Wrong clocks were not tried | |
| P52 | Not judged | | |
| P53 | Held | 4 upgrades, 273,629 reads | M17 |
| P54 | Held | 8 plain or foreign calls | S2 |
| P55 | Held | 24 checks around `set-tenant` | |
| P56 | Held | 2 revoked keys. Renewal and expiry were not tried | S7 |
| P57 | Not judged | | S3, S4 |
| P58 | Not judged | | |
| P59 | Not judged | | The README lists it as missed |
| P60 | Not judged | | |
| P61 | Not judged | | |
| P62 | Not judged | | |

## The new trials can fail

They were also run on 6ad5a2e. Three passed there at first, and were made sharper until they did not.

| Trial | What 6ad5a2e broke |
|---|---|
| `names` | P13: data was lost (L1) |
| `addresses` | P13, P14 (L2) |
| `late-disks` | P1, P2, P3 and more: old bytes were read (L3) |
| `outage` | P13: journals were given up (L4) |
| `policy` | P1: a write had two copies after a change to three (L5) |
| `racks` | P4 (L6) |
| `away` | P40 (L11). It did not show W3 there |
| `slip` | P48: the right store was refused |
| `tenants` | P55 (S1) |

`sharing`, `abandon-attached` and `upgrade` need the new release. `absent` and `limits` were not run on the old one.

## What was changed in the old trials

No limit, workload or verdict was relaxed. Each change has its own commit.

- **A blank disk is added by command.** That comes only after redundancy has returned unaided. If it has not after 45 s, P5 is broken, and if the node is not up by then, P25 is. The trial then goes on.
- **The client of `abandon` connects again** if its later connection is closed. Otherwise its later write and its reads would go unanswered, and no late write could be seen.

No trial needed `node forget --lose-data` or `volume accept-loss`. None has several cells, or restores a backup.
