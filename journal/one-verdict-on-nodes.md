# One verdict on each node
<!-- Volumes: only silence or a lasting lag has a node gone around, and nothing that is costly follows from a moment's doubt -->

A gateway took a node for failed if one probe was 50 ms later than another node's, even while answers poured out of it. It then decoded, and moved that node's hot blocks to others, which made those late too.
Now **a node that is heard from is only busy,** unless no other has been in trouble for ten seconds. Reads and logs share one verdict and one deadline, and the costly remedies wait until the absence is sure.
In the simulator's cell with full networks, a short queue carries 15,000 to 21,000 requests in 10 s, where [the earlier rules](overload.md) had a mean of 11,700.

## The problem

Six mechanisms judged a node: its health, two kinds of silence, a reference probe, panic mode and its punctuality. An estimate of appends' time set three more limits, and logs had five causes of lateness of their own.
On 96 machines with a jittery network and no fault, 5 to 7% of reads were decoded. A plain read-back there decoded more stretches than it had reads, and gateways received three bytes for each that they delivered.
We read the code for every way from "slow" to "decode", and found four.

| The way | Now |
|---|---|
| A probe was later than another node's | That makes a node *behind*, and it is waited for. It is *away* only if nothing at all comes for 55 ms while others answer, or if it answers later reads and not the probe, which means that its flash hangs |
| A node with 128 MiB of reads waiting answered `Busy`, which counted as a failure and filled the reconstruction cache | The read is sent again after a pause, and counts as late |
| A read was stuck after 0.4 s, or after 4.4 s if three nodes had such reads | It is stuck once it has also waited eight times as long as reads of spindles lately have. A disk that hangs answers nothing, so it cannot raise that average |
| A node was late if it lagged four times as much as the mean of the others, which a jittery network always has some do | It must lag six times as much as the worst of the nodes that cannot be gone around in any case |

The last three were not measured by themselves, and none has run on many machines. A test holds the decodes under a long queue to one read in 200, and had 7 in 65,000.

## The verdict

`Prompt`, `Behind`, `Silent`, `Late` or `Away`, for reads and for appends. A log opens its next extent at `Silent`, and leaves at `Away`. A read turns elsewhere at `Away` or `Late`.
Reads used to be decoded from 42 ms of silence on. They now wait until 55 to 65 ms, but new ones go around from then on, and not from 80.
We did not try for less. At half the rate of `real-peak`, a silence of 80 ms makes about 260 reads slow, where the run may have 13,000. What follows a loss decides that scenario, and not how soon it is found.

The deadline grows by 55 ms for each node that turns out to have only paused, and that fades within a second or two. So it follows the pauses of the machines, and no longer the time of appends.
The comparison with other nodes needs no probe while reads are being answered, since the newest of those serves.

The files that decide what is slow went from 16 to 13, from 2,184 lines without tests to about 2,000, and from 68 constants to 62. That is less than we had hoped.
A busy log's patience and the record of lags remain, since the scenarios of late nodes need both.

## What failed

The scenario of twelve nodes with links of 2 MiB/s failed three designs. It counts requests in 10 s with a short queue, and then with a long one.

| Design | Short queue | Long queue |
|---|---|---|
| A node that is heard from is away after eight deadlines, if others are quicker | 7,819 | 2,360 |
| Only if it has itself answered a later read | 7,011 | 4,964 |
| And false alarms count towards an overload for 10 s, in which silence may last eight deadlines. Six seeds | 2,128 to 8,697 | 5,888 to 19,547 |
| The same with twice that patience, a longer memory of busy nodes, or no stalled journals in an overload | As before | 2,732 to 18,800 |
| **The third, and rewarming waits for 220 ms of one node's silence, a closed socket, or the controller's word.** Ten seeds | 15,226 to 20,828 | 18,130 to 21,342 |

The first two rows are the seed at which the test stopped. **The wrong guess** was that the thresholds were at fault. A table of each second's events showed one node silent behind a flush's 256 KiB,
and a dozen more within that second, behind the rewarming that the first had set off. A false verdict is cheap if what follows from it is.

A node that had never answered its probe was at first excused in an overload like the others. A takeover through a narrow link then waited 440 ms for a dead node, and missed its limit.

**To wait for every node that is heard from went too far.** A recorded fault run of an idle cell narrowed one node's link to 1 Mbit/s, and reads took 440 ms and a write 909, where they had taken under 100.
Such a node is now away at the deadline, if no other is behind or has been given up on for ten seconds.

One seed of the scenario above later fell to 74%. We blamed that rule, wrongly. A flush had silenced six nodes, which counted towards an overload only once they answered again. Meanwhile seven volumes seemed to be at rest, and flushed too.
Silent nodes now count at once, and no short rest is believed in an overload.

## A node that keeps trickling

With those rules, a real cell of eight nodes ran on a crowded machine. A link of 1 Mbit/s made the longest read 42, 100 and 322 ms on three nodes, and the longest write 67. Hung disks cost 41 and 70 ms.
The simulator then showed why the third was worse. It narrows each of eight nodes in turn for a guest with 100 reads a second.

| Longest read, ms | First two nodes | The other six |
|---|---|---|
| At first | 31 | 218 to 432 |
| Hedges are also earned by time, and a node that was gone around is probed again at once | 31 | 31 on three, and 217 to 305 on three |
| **And a node that is given up on twice in a second, all by itself, is late** | 31 | 31, in two seeds |

The first two nodes had used up the hedges, which so few reads would earn back in minutes. A node that is gone around empties its queue, passes its probe and gets its reads back, up to twelve times before its lags made it late.
Each of those also stretched the deadline, which is meant for cells where all machines pause.

A node used to be alone in trouble only if no other had been for ten seconds, which a cell of 64 might never see. One in sixteen may now be. That was not measured.

## Jitter

The scenario in `slowness/jitter.rs` has 24 nodes that all pause, some ten times as often as others, and a network with spikes of 150 ms. With the verdict as first described, and somewhat more data, 0.4 to 0.5% of small reads were decoded.
With the rules above it is 0.75%, of so few reads that the new hedges alone could make 0.3. Pauses of up to 300 ms, without spikes, gave 1.4%. Reading back by the mebibyte over full links decoded 58 stretches for 1,413 reads. **So the 5 to 7% of the real machines did not come back,** but the older build was not run in this scenario, and the scenario may be too mild.

## Replaced tests

The four unit tests of the health's state machine went with it. Five of the verdict take their place, for silence, hung flash, a trickle, a slow network and an overload. A node now returns after one probe and not three, so that rule has no test.
The three of a log's lateness assert the same actions, and take a verdict in place of a cause. No scenario was changed.
