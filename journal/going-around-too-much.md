# Going around too much of a cell
<!-- Volumes: so many nodes were avoided as late that the spindles of the rest were full -->

[On 16 machines](many-machines.md#after-the-silent-cut-was-mended), the busiest volumes fell seconds behind late in a rebuild, where 21f389c9 kept up.
Placement avoided every node that any gateway had found late, and the spindles of the rest could not empty their journals.
Now the reports count only while they name a fifth of the spindles or less, and a gateway itself goes around no more than 30%.

## How we knew

In the bad run nine of the fifteen nodes were reported late, three of them by a single gateway. Each gateway kept to its limit of a fifth of the nodes, but nothing limited them together.
We had [argued](late-nodes.md#which-node-is-late) that leaving a node out harms nobody where it costs no room. It costs spindles.
Before the cut, nodes were already between 38 and 77% full, where the old build had 51 to 59%.

A build that logged each long wait then ran on 16 other VMs. Nodes that nobody had reported had spindles that were 93 to 99% busy, and five of the six reported ones had 21 to 40%.
One that only a single gateway found late had 7 open pieces, where its equal had 233. Hot logs waited at journals, and hardly ever for an extent.
**The cell was not crowded at all,** in the sense that paces writers or makes logs frugal, though we had called it so.

## What was tried

Each row is one run at 75,000 op/s on those VMs, with a largest node cut off. Their hosts withheld 9 to 13 of the 64 cores, two or three VMs were very late by themselves, and 12 to 31% of bare echoes took over 10 ms.
So only large differences mean anything. The waits are those of over 25 ms at a node, added up over the logs with more than 500 writes a second, from 20 to 40 s after the cut.

| Stopped on purpose | Change | Reads over 10 ms before, during and after | Waits at nodes | Busiest spindles |
|---|---|---|---|---|
| None | None | 6.6, 6.9 and 10.5% | 4.8 s | 99% |
| None | Placement ignores the reports | 5.4, 6.0 and 6.4% | 0.25 s | 86% |
| None | The same, with the large nodes on other VMs | 4.4, 6.6 and 4.3% | 0.16 s | 88% |
| Three largest nodes, for 25 ms in 65 | Placement ignores the reports | 7.7, 27 and 20% | 21 s | 98% |
| | And quiet logs stay on late nodes beyond a fifth of the spindles | 5.1, 42 and 27% | 30 s | 99% |
| | And, in place of that, reads never go around a late node | 9.6, 35 and 25% | 20 s | 99% |
| The same three, for 15 ms in 65 | Placement ignores the reports | 6.1, 7.0 and 7.7% | 3.9 s | 85% |
| | And a gateway goes around 27% of the spindles, however many nodes that is | 11, 11 and 11% | 6.3 s | 83% |

- **The reports were the cause in the first two rows.** The busiest gateway's slow reads fell from 14 to 2%. These VMs showed the overload, but not a backlog of seconds.
- **One gateway's own verdicts can do the same.** In the middle three rows most gateways went around two or three of the four largest nodes, and the spindles of the others were full. The waits there include the pauses themselves.
- We guessed that quiet logs cost most of the seeks, and could stay where they were. But the hot logs alone kept the other spindles full. That design is the commit "Keep quiet logs on late nodes whose spindles are needed", and the next takes it out.
- We then guessed that decodes and rewarming filled them. Without those there were 30% fewer misses, and nothing else improved.
- **The last two rows do not tell the limits apart.** Small late VMs had taken the places of two of the stopped nodes, so both runs went around about a quarter of the spindles. The echo was half as bad again in the second.
  They do show that staying on two large nodes which pause costs little.

## What was chosen

Ignoring the reports altogether is the commit "Place no piece by other gateways' reports of late nodes". A scenario then failed, since a quiet gateway's first writes met a node that another had long found late.
So placement goes by them while the nodes that they name have a fifth of the spindles or less. Beyond that it goes only by what each opening's own gateway asks for.

A gateway's own limit is now 30% of the spindles, as well as a fifth of the nodes. That lets it leave two of that cell's largest nodes, but not three. One node may always be left.
Going around a quarter left the others 85 to 88% busy, so 30% is near the most that this load allows. **The gain of this limit by itself was not measured.**

Both limits ignore the load. An idle cell could leave more, and one that is busier than the main job could not afford this much. Nodes report how busy their spindles are, so that would be the next thing to try.
The first nodes to be late keep their places, even if a later one is worse.
