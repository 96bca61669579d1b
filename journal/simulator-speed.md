# A faster simulator
<!-- Finding out whether it is right: a flat profile, and what fewer copies, spare blocks and a guided build each gained -->

**Problem.** A release needs 50,000 new seeds, and a sweep did 7 to 13 a second on 32 idle cores. A seed had grown from 0.74 s of processor time to about 3.
No change was to alter what a seed does or checks.

## Where the time went

The profile is flat. In 48 seeds of six kinds at 9ec143b3, copying took 11%, and one function of the allocator 5.5%. No other function had over 3%, and the kernel had 4% in all.
One of those seeds took 22% of the time, with the same profile as the rest. In four plain seeds, by the nearest function of Weir's on the stack:

| Part | Share |
|---|---|
| The executor, with the library code that it polls | 17% |
| Simulated disks | 12.5% |
| The simulated network | 5% |
| The checks | 2% |
| The roles and the rest, of which no module had over 3.2% | 64% |

We had guessed at the checks, the hash of the trace and page faults. Together they were under 7%. The allocator's time went to one instruction, just after it loads the next free block, so it is a miss of the cache.

## What each change gained

The builds ran side by side on the same 15 seeds of five kinds, on a machine with a load of 70 to 130. The figures are seconds of processor time, for each run. Every build printed the same report and digest for each seed.

| Change | Without | With | Kept |
|---|---|---|---|
| A disk copies a write once and not three times, and a read once and not twice. It finds unsynced pages by number. The executor keeps each task's waker | 56.2, 53.2, 56.3 | 51.3, 51.4, 54.0 | Yes |
| A build that is guided by a profile of 24 other seeds | 51.4, 54.0 | 42.8, 40.2 | As `scripts/build-fast-sim` |
| The roles' own [stacks of spare blocks](cache-misses.md), in that build | 43.7, 42.3, 44.4 | 41.3, 38.2, 38.6 | Yes |
| Huge pages that are never returned, in that build | 43.7, 42.3, 44.4 | 46.1, 42.6, 43.0 | No |

The noise is about 5%. A first run of the first row, with five more seeds, showed no gain: 93.6 and 93.7 s.
Huge pages cut a seed's page faults from 7,500 to 450. When a preloaded library asked for them, they gained 10% in two runs and nothing in two others.

So a plain build is about an eighth faster, and a guided one about 1.4 times as fast as before. Each of the two builds took 22 minutes of processor time with line tables, which the script leaves out.

## What was not tried

- One unit of code generation, and code for this processor alone. Each takes a whole build to measure.
- A queue of woken tasks without a lock, which could gain about 1.5%.
- Fewer heartbeats and polls while a cluster is idle. That would change what seeds do.
