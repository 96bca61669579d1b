# A stripe stayed unreadable although its former pieces had all of it

**How it showed.** Seed 410004877 of `--snapshots`, at 76906900, ended with lost blocks and two nodes that could not be forgotten. It was [listed as a wait](../open-at-0.3.1.md#seeds-that-fail-at-76906900) until it was replayed for 0.4.0. No wrong byte was read.

**The cause.** A stripe of 2+2 had a damaged piece while the nodes of two others were lost, so it was [salvaged](../lost-slots.md). Those two pieces had no target. A salvage then names new pieces on the lost nodes, and leaves them unwritten.
The lost nodes returned, and a second salvage found that nothing was lost. Before it had ended, a node with one of the two written pieces failed.
A salvage was possible only while the present layout had enough pieces. So the two sound former pieces, which could decode everything, were kept for ever and never read. Release 0.3.1 has the same rule.

**The fix.** A salvage is also possible if a former layout has enough pieces that can be read. The job needed no change: it takes what the present layout cannot supply for lost, and looks for that in the former ones.
If it finds more lost than before, the present layout is kept as a former one too, so nothing is destroyed.

| Rejected | Why |
|---|---|
| No salvage until every piece has a target | One rotten slot would again keep a stripe from getting back any redundancy |
| Making the former layout the present one again | It would be a second way to switch layouts, which signatures, squeezing and the gateways' caches would all have to learn |

**The test** is `a_stripe_that_was_salvaged_without_enough_nodes_comes_back_from_its_former_pieces`. Without the fix, its read waits for good.

An extent that version 10 had squeezed still needed its bitmap from the present layout, which a reading of the journal at 7384e329 listed. The job now takes it from a former layout of the same shape, since no two bitmaps of an extent have that.
It costs nothing. The test is `such_a_stripe_comes_back_although_it_was_squeezed_and_only_its_former_pieces_have_the_bitmap`.

**What is left.** An unwritten piece gives no redundancy when its node returns, until it has been repaired.
