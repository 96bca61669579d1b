# Leads that nobody has confirmed
<!-- Finding out whether it is right: leads that nobody has confirmed -->

[The known issues](../docs/reference/known-issues.md) list every kind that is open. What remains of a bug that was partly fixed is in that bug's file.

- `a_quiet_volume_does_not_wait_for_a_slow_store_when_a_flood_drives_it_off_its_nodes` saw one write of 107 ms, where 100 are allowed, on one intermediate build. It passed on later ones unchanged, so it depends on the schedule.
- In version 9, the first grant after a controller's first restart waits for 5 s. Release 0.3.0 does the same.
- By reading, a spindle's room for the metadata cannot grow once that spindle is full.
- Seed 410002556 of `--outages` still fails, because its client [does not repeat a read that was sent back](bugs/late-append-uses-up-credit.md#a-read-that-was-sent-back).

Independent tests at 4f884d3a left these, and nobody has followed them up:

- Status gave `writers_take_turns` for shared volumes whose clients went back to older connections.
- A node that had restarted while the leader was deaf was said, once, to be turned away for some seconds although it was up.
- Scans of snapshots of 16 MiB with many lost blocks took 28 to 39 s, where the volume's own took 0.2 s.
- On a busy machine, one request waited 7 s in an outage, with credit, a stopped node and commands under way.
- A clone of a live volume raises its source's settings revision, even if it gets 503 with `may_have_changed: false`.
- By reading, NVMe commands may be sent back for ever in any other line of over 25 s, such as at slow spindles.
- By reading, an NBD client of a capped shared volume may miss its turn if it sends its reads again before its write.
- By reading, nothing reports a slot that is false in all its pieces.
- The check of the promises did not try the drivers, real Linux or QEMU clients, NVMe with TLS or digests, the packages or the recipes.

Independent tests of the last fixes, at e0e66f8a and 8cbe69bd, left these by reading:

- A host's shutdown is dropped while a controller of 0.3.0 leads.
- An interrupted `weir snapshot create` may land late, as a request to the API does.

## Seeds that fail at 76906900

Of about 6,760 new seeds, these 8 failed. [Their causes](#their-causes) were sought later. Five of the six that were replayed at 4f884d3a pass there, which may only show that the schedule has changed.
When 410004877 stopped, status named lost blocks of a snapshot, with several nodes away. `weir-sim seed` replays each.

| Seed | Failure |
|---|---|
| `410004877 --snapshots` | stuck: waited 120s for a node to be forgotten |
| `410005083 --outages` | a Read of v3 at g3 waits for the controllers |
| `410005085` | stuck: waited 120s for a node to be forgotten |
| `410006741 --outages` | a Read of v4 at g4 waits for the controllers |
| `410007180 --bad-sectors` | with Some(3) domains, a trim of v1 was refused at 48.497609517s |
| `410008274 --commands` | stalled: g0 answered no read of v1 within 15s of the last fault |
| `410008559 --commands` | stalled: g0 answered no read of v0 within 15s of the last fault |
| `410009496 --outages` | a Read of v1 at g1 waits for the controllers |

At d3e1ea94 only 410009496 still fails, since [the store is lost just after a failover](bugs/waits-in-an-outage.md#a-store-that-is-lost-just-after-a-failover). The other seven pass, which again may only show a new schedule.
We swept 337 new seeds there: 101 with `--outages`, 60 with `--commands`, 50 with `--bad-sectors`, 46 with `--snapshots` and 80 plain ones. At the rate above, that is too few to expect even one failure.
Seed 524000001 of `--snapshots` failed in the simulator itself, which took it for a bug that a gateway ended a handshake just after a rollback. It now connects again.

### Their causes

The other seven were replayed for 0.4.0 in a build of 76906900, where each failed as before. To call them waits was wrong for the first.

| Seed | What its log shows | Now |
|---|---|---|
| 410004877 | [A stripe stayed unreadable although its former pieces had all of it](bugs/salvage-without-targets.md) | Mended, with a test |
| 410008274 | A node's spindles were replaced, and the takeovers that ended their open pieces came 0.9 s before a blackout. That destroyed the other node of a volume with two copies, which then waited for `weir volume accept-loss` | That fits [the gap after a spindle with open pieces](bugs/guessed-log-end.md#a-power-cut-just-after-a-missing-spindle-was-given-up), which is mended and has tests |
| 410005085 | Two of four nodes were lost, a third had bad sectors, and a blackout followed. The store waited for a destroyed recorder, whose `weir node forget` was refused for its last copies | [That needs `weir metadata dismiss`](bugs/forget-and-validation-wait-for-each-other.md), which the simulated operator did not give. A scenario does |
| 410008559 | A blackout put an old store back, and erased two of five recorders. The recovery waited for their copies, and status named them and the command | The simulated operator gave no such word then. A wait for empty nodes is now a stated limit. Why three copies were not enough was not established |
| 410007180 | One of four nodes was lost, and another's flash had failed, so it took no appends. A trim with three copies was refused | That is the stated limit for trims. The checker counts only lost nodes, and is unchanged |
| 410005083, 410006741 | The controllers were lost again 1.0 and 0.4 s after an outage had ended, while the gateway's used credit was being replaced. A read of a volume that this gateway wrote began to wait 1.8 and 1.0 s later | **Not traced further.** The wait of writes at that moment is a known issue, but no log says what the reads waited for |
