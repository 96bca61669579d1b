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

Of about 6,760 new seeds, these 8 failed, and only one has been traced. Five of the six that were replayed at 4f884d3a pass there, which may only show that the schedule has changed.
When 410004877 stopped, status named lost blocks of a snapshot, with several nodes away. Whether those come back was not checked. `weir-sim seed` replays each.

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

At d3e1ea94 only 410009496 still fails, since [the store is lost just after a failover](bugs/waits-in-an-outage.md#open-a-store-that-is-lost-just-after-a-failover). The other seven pass, which again may only show a new schedule.
We swept 337 new seeds there: 101 with `--outages`, 60 with `--commands`, 50 with `--bad-sectors`, 46 with `--snapshots` and 80 plain ones. At the rate above, that is too few to expect even one failure.
Seed 524000001 of `--snapshots` failed in the simulator itself, which took it for a bug that a gateway ended a handshake just after a rollback. It now connects again.
