# Moves between threads stopped readers in an outage

Seeds 14, 18, 38, 65 and 77 with `--outages` found this at 7c309790, where about one seed in twenty failed. A read waited for the whole outage. We found three causes.

| Cause | Fix |
|---|---|
| A gateway that only forwards forgot the owner when it moved the volume | The owner's address moves along |
| A move opens the volume under a new epoch. A resting reader's gateway learns that up to 15 s later, and the owner turned its reads away | While its controllers are away, an owner answers reads that name an earlier epoch. It still needs its lease, and so does the reader's gateway |
| A move could begin for over a second after the controllers were lost, since it went by the last renewal | It first has a call answered, as a hand-over to a reader does |

Seed 55 later showed a fourth. Each move began the 15 s anew after which a resting reader's gateway asks for the owner, so with frequent moves it never asked. That time now moves along.

**Cost.** Each move of an owned volume takes one more call.

**What is left.** An outage that begins between that answer and the new thread's claim still stops the volume. The old thread has closed it by then, and the new one needs a grant. This has a safe fix, which has not been built: the new thread would go on in the same epoch, from state that the old one hands it.
It is more than keeping the number. A volume opens only by recovery from a grant, and its log, open extents, credit and permits belong to the old thread. All of those would have to cross, with no new epoch to fence what the old thread still has in flight.
That is a second way to open a volume, which needs a model first. Until then the cost is a wait, in an outage that begins within one move.
Claiming first, and going on in the old thread if no answer comes, was rejected on paper. That claim may have begun a new epoch, and the writes under way would then cost the guest its connection when the controllers return.

**Tests.** The three about threads in [`outage_reads.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_reads.rs).
An expected failure in [`early_outages.rs`](../../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs) shows what is left.
