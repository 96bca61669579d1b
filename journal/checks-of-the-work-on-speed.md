# How the work on speed was checked
<!-- Finding out whether it is right: an independent test of the changes for speed, the new seeds, and the tests that were replaced -->

**An independent test on real processes found no loss, no wrong answer and no crash.** It recorded and checked 5.7 million answers on three builds, 2.9 million of them on 00aeb9ed4.
Its runs had faults of nodes, disks and the store, power cuts, snapshots, full cells and deep queues, with and without TLS, and a rolling upgrade from 7384e329 and back.

It found two new stalls, and confirmed that both are gone. Reads of a hung spindle waited up to 14 s while other nodes paused, and now wait 2 s. Writes waited up to 6 s when all of a gateway's connections died, and [that change was taken out](delay-feeds-itself.md#what-it-costs-and-what-is-left).

Two later changes were only read by it: the [expiry of a relay](bugs/relay-taken-long-after.md), and the rule for [when reads take spare room](bugs/waiting-writes-held-up-others-reads.md). Its leads are these:

- A read that waits behind another NVMe queue is not woken when the shared budgets become short. It then waits as in 0.4.0.
- Its nodes hardly lent connections, and never with TLS.
- A full cell beside a node with a link of 20 Mbit/s healed in either 13 to 15 s or 36 s, with and without the change for slow workers.

## New seeds

These ran on f9b2f19a5, which has the final code of the product, from 84000000 on.

| Kind | Clean | Failed |
|---|---|---|
| Plain | 246 | 0 |
| `--snapshots` | 137 | 0 |
| `--full` | 737 | 0 |
| `--crowded` | 60 | 0 |
| `--lifelike` | 147 | [2, which wait for a word](bugs/words-that-seeds-had-not-expected.md) |
| `--outages` | 395 | [5, in which a read waits](bugs/other-waits-in-an-outage.md) |

## Replaced tests

| Test | Change | The independent reader's verdict |
|---|---|---|
| Three expected failures in `gateways::shared_room` | They ask for a neighbour's write as well as its read | As strict for writes. Slightly weaker for reads, since either failure gives the same panic |
| The seeds' operator | It gives its word before other commands, and forgets a recorder when a refusal says so | As strict on data. It allows one more step |
| The same | It then gives the word on the gateways, and in a cell that goes on by itself, the word for blank nodes whose rejoin is refused | **Not checked,** since these came later. The second is weaker: such a cell had been expected to need no word |
| `a_hot_block_keeps_its_heat_…`, and its expected failure | Seed 1 is the one that fails, in place of seed 30 | It still has 31 seeds, but excuses one that used to pass. Nothing asserts that the cache shrank |
| `a_random_flood_is_never_slow_while_the_cache_warms` | It runs seed 8, in place of seed 1 | As strict |

Four changes to the leader have no test of their own: the search for headroom, the count of cached pieces, the planning of flushes and the index of outputs.
`flushes_and_merges_do_nothing_twice_for_nodes_that_keep_pausing` was not run without its fix.
