# The check of 0.4.0
<!-- Finding out whether it is right: what two independent testers found in 0.4.0, what held, and what was not tried -->

Two testers tried to break the promises with real processes. Both were language models, independent of the authors, and changed none of the product's code.
The first had a build of d3e1ea94. The second repeated the check on a build with the fixes up to 73e3ece4. **Later commits were not tested.**

They made seven finds, six of which gave wrong bytes or made data unreadable. Their loads under faults showed no lost write and no wrong read.

## The finds

| | What happened | What it took | Runs | In the second build |
|---|---|---|---|---|
| T1 | A printed URI read and overwrote another tenant's volume, since every cell counts its identifiers from zero | A cluster that is built again at the same address | 3 of 3 | Fixed by b22fb960, but for T6 |
| T2 | A guest of a bare name overwrote the name's next bearer, since a rename cleared its protection for good | A forced rename that is undone | 4 of 4 | Fixed by d8b542f7 |
| T3 | Both copies of new data lay on one machine, whose loss made volumes unreadable | Labelling the nodes of one address one by one | 4 of 4 | Fixed by 26ea7dee |
| T4 | An NBD client wrote in turns with the NVMe host whose attachment it used | Giving a second host the URI | 3 of 3 | Fixed by 1b529335 |
| T5 | Older bytes were served, since a node whose disks were not mounted counted as heard | A blackout in which the store and every other copy go back | 3 of 3 | Not fixed or run again. [The fault model](../docs/design/fault-model.md) states it |
| T6 | A printed URI read another tenant's volume, since a restore skipped a fixed count of identifiers | Building a cell twice from one backup | 3 of 3 | Fixed by ee7f6f6c, on which its author ran the script and its control once |
| T7 | An NVMe migration's target could not write for 35 s, with no fault, and its source stalled for 2 s at each try | A source that keeps writing through the target's gateway | 3 of 3, and `paths-3` | Found there |

Each find but T4 has a control without its trigger, which passes.

**T7 is new since 0.3.1,** where the first try gets in. With two gateways the second does. The controller holds the source's claims for 2 s, so that the target can write first
(`decisions/ownership/claims.rs`). Each time that the source was told to wait, its gateway asked nothing for anybody for 20 ms. The target stood behind it at the lock for claims, so its turn always fell into that pause.
The pause now holds only for the attachment that was told to wait. The scenario of a source that never stops had passed by its timing, and now tries three delays.

These were smaller, and the second tester did not follow the first three:

- `undelete` under a volume's own name is refused if the name of one of its deleted snapshots is held.
- A clone of an NVMe host takes an attachment from 0.3.1 if it connects first.
- Once, just after a blackout, a use was still there after `evict --all`.
- Holds too are refused when the metadata fills its room.

## What held under load

Nodes, gateways, controllers and etcd were killed, paused, cut off and restarted, and disks were wiped, rotted and set back.

| Build | Runs | Answers | Faults | Result |
|---|---|---|---|---|
| First | 5 soaks, one of them an upgrade from 0.3.1 | About 2.1 million, with 86 million sectors | Not counted | No wrong answer. One failed at the eviction above. A sixth stuck at the `undelete`, and has no counts |
| Second | 3 soaks | 821,853, with 42 million sectors | 149 | Nothing broken |
| Second | 16 runs of 15 trials of [the audit](../audit/README.md), with seed 1 | 786,702 | 317 | 13 runs broke nothing. The others are below |

Two of the second build's soaks had power cuts, which took back 1,080,867 sectors that had not been synced. Two had throttled spindles and 16 MiB of flash, so that destaging was busy.
`power-2`, `power-etcd-3` and `last-copy-3` also lose what was not synced. The other trials that broke nothing were `away-3`, `backup-3`, `blackout-3`, `mixed-2`, `repeats-3`,
`restless-3`, `restored-cell-3`, `unaided-store-3`, `upgrade-3` and the second run of `lost-store-3`.

- `paths-3` broke P14 by T7.
- `cells-2` broke P52, since no volume is created if the directory restarts while one of two cells is down. That is [a stated limit](../docs/reference/promises.md#limits), and the audit's list is frozen.
- The first run of `lost-store-3` broke P14 with waits of 22 s. Status had asked for `go-on`, and the audit's new operator overlooked that for 11 s. The cell served 2 s after the word.
  The operator now reads every sample of status. The limit, the load and the seed are the same.

## What held in single scenes

| Subject | Scenes |
|---|---|
| Uses, anchors and held names | 427 looks at anchors in the first build. In the second, five chains of renames, deletions and undeletions under a guest, and URIs across an erased and a restored store |
| One NVMe host | Declared and undeclared addresses, restarts, a lost store, 12 races, and four NBD clients that had connected before the host |
| Holds and schedules | Eight schedules that keep one snapshot, through a lost store, a failover and a blackout. None deleted a snapshot that was held, being read, made by hand under its name, or an earlier schedule's. Of 30 races between a hold and a forced deletion, exactly one side won each |
| Full metadata | Snapshots were refused after 3,200, and the refusal left none behind. A guest went on, and all were there after a lost store and a blackout. Deletions gave the room back |
| A slow spindle | Four starts without it, each after a power cut. Reads were right, or waited while another node was away too. The spindle came back, and a scrub found no damage |
| Cold starts, preconditions and snapshots that are given up | First build only, apart from the soaks and trials above |

## Replaced tests

The audit stopped at the new refusals. No check, limit, load or seed has changed.

- A guest that has finished now says goodbye. One that gives a request up still only hangs up.
- Where a rename or a creation is refused for a client that the trial has given up, the audit gives the eviction or the release that the refusal names. `away` still demands that the old client reaches nothing. `repeats` needs neither.
- `lost-store` and `blackout` give the `go-on` that status asks for, only for nodes that they keep away, and the wait for it counts as a stall.
  The former check, a recovery with no command, is now `unaided-store`, which gives the word in advance. So does `restless`. By default a cell no longer recovers unaided without a recorder.

In the first build, `upgrade-3` had failed a rename for 180 s, last with `no_controller`. The record shows `volume_in_use` from 152 s on, for a client of the audit that had said no goodbye.
`no_controller` came only at 329 s, after the tester's time limit had stopped every process. It was no fault of Weir's.

## Not tried

- Real disks, real machines, Linux as the NVMe host, the drivers, and 0.3.0 in an upgrade.
- Full cells, metadata so full that new blocks are refused, and the lease after an hour.
- Holds and schedules through the API, with tenants or with several cells, and the speed of destaging.
- The audit's other trials on the second build. Some may still stop at a refusal, and its NVMe host never shuts down in good order.
