# The simulator

**Problem.** The promises are about orderings that real processes reach once in a long while, and then cannot
repeat. So all three roles run unchanged in one thread, from a seed: `weir-world` is the machine, and `weir-sim`
the cluster, its clients and its checkers.

    cargo run --release -p weir-sim -- hunt --from 0 --count 10000
    WEIR_LOG=debug cargo run --release -p weir-sim -- seed 42

## Choices

- **An executor of our own, not turmoil.** The roles reach the outside only through `weir-host`, so no tokio
  runtime has to be imitated, and flash needs timers finer than tokio's millisecond. Turmoil was not tried.
- **Tasks of one process keep their order,** as on the real host, except in the half of the seeds that let them overtake.
- **Each part of a block is a register, and each write a value of its own.** That makes the check of
  linearizability a comparison of pairs instead of a search. It is exact except for reads of zeros.
- **Durability is checked from outside:** all power fails as a client hears of a write, and all copies but one
  are destroyed.
- **Load comes in bursts,** one just before each fault, so a minute of virtual time is cheap.
- **A process for each seed,** so that a hunt outlives an abort or an endless loop.

## What it does not check

- A write left in an abandoned connection may land late on a shared volume, or if the client returns to the same
  gateway before its close has arrived there. No gateway could tell, so the checker allows both.
- Nothing is limited by CPU or bandwidth. Drains and cells are left to other tests, and a store is rolled back
  only in a story.
- Extents have 16 to 256 slots, so reserves are thinner and padding weighs more than in any real cell.

## Bugs found

The first 2,298 seeds all passed. That said more about the seeds: these came once they forgot destroyed nodes,
overwrote full clusters and trimmed at the end. Seeds are as they were then; each bug has a test.

| Seed | Bug | Test |
|---|---|---|
| | A link took a large frame on a slow network for silence | `a_large_call_that_is_still_crossing_a_slow_network_is_not_taken_for_silence` |
| 1 | A takeover waited for ever, and silently, to rewrite its tail with too few nodes left. Reads hung | `a_volume_is_read_though_too_few_nodes_are_left_to_write_on` |
| 25 | A round of cleaning could fill one extent only, and was skipped if that gained too little. Overwrites hung beside megabytes of garbage | `garbage_that_is_spread_too_thin_for_one_extent_to_pay_for_a_checkpoint_is_still_cleaned` |
| 2693 | Repair after two losses filled the survivors. With the nodes back and empty, no checkpoint fitted, so trims hung. Pieces now move off full nodes | `survivors_that_a_repair_has_filled_are_relieved_when_the_lost_nodes_return_empty` |
| 2116 | New blocks were let in against room returning to large nodes, which lifts no level, and stripes' padding took the rest of the reserve. My first guess, that encoding itself lowered the level, was wrong | `copies_that_await_deletion_on_large_nodes_are_not_taken_for_room_to_grow` |
| 2013 | A two-copy volume grew into the reserves of three-copy ones, whose upkeep then broke the headroom | `a_volume_of_two_copies_does_not_grow_into_the_reserves_of_one_with_three` |
| 2841 | The first write forwarded over a link to a long-restarted owner cost its client the connection | `an_owner_that_restarted_long_ago_costs_a_shared_volume_no_connection` |

None of them lost data or gave a wrong answer.

## Planted bugs

One at a time, in a hunt from seed 0.

| Bug | First seed to fail | How |
|---|---|---|
| Acknowledging once any copy has answered | 15 | A stale read |
| No sync of the journal | 0 | A stale read |
| No sync after a drain | 0 | Redundancy missed its bound |
| Sealing at the shortest copy | 3 | A stale read |
| No check of the lease | 34 | A stale read. It had passed 400 seeds, until migrating clients left readers behind and leases were made to lapse |
| Adopting a moved block unconditionally | 1 | A stale read |
| Repairing onto a sibling's node, with the layout's own check removed | 0 | Pieces share a domain |
| Copies deleted while the new pieces are not synced | 18 | Redundancy missed its bound; in seed 21, lost data |
| A layout switched though its version has changed or its job was abandoned | 2 | Leaked space |
| Keeping what a closed connection had queued | 8 | A stale read |
| No collection of orphaned pieces | 0 | Leaked space |
| No check of a connection's ticket | None in 400 | The gateway's two other guards hide it, so it is left to `an_older_connection_is_closed_once_a_newer_one_has_written_elsewhere` |

## Hunts so far

Each on the code of its moment, on a machine whose load was above its 32 cores.

| Seeds | Jobs | Time | Failed |
|---|---|---|---|
| 500 to 2,729 | 12 | 174 s | 2013, since fixed |
| 2,700 to 4,444 | 12 | 203 s | 2841, since fixed |
| 4,500 to 6,194 | 8 | 204 s | 5847 |

**Seed 5847 still fails:** a shared volume holds data again after it has been trimmed whole. Its owner was asking
for room for writes 12 s after every client that wrote had hung up. The likely cause is that a gateway does not
withdraw the writes that it has forwarded for a client that is gone, so they wait at the owner and a trim
overtakes them. A link for each writing client, closed with it, would tell the owner.
