# Placement and admission
<!-- Space and redundancy: choosing among unequal nodes, and admitting only what could be rebuilt -->

On unequal nodes, free bytes are not usable bytes, and a poor choice of nodes strands space.
Nodes are drawn by water-filling, and an extent is admitted only if the largest node could still be rebuilt.
On 400 shapes it used all of the space that it had reported, where the other rules fell to between 42 and 83%.

**Problem.** On unequal nodes, free bytes are not usable bytes. A piece needs siblings on other domains, and a
lost piece cannot be rebuilt beside one of them. Admission must be exact, or small clusters lose much of their
space. It must also be cheap, because it runs for every extent.

All figures are from one run of `cargo run --release -p weir-placement --example placement`, on one thread of a
32-core machine that was also compiling and running tests (load about 3).

## Which nodes

Every rule passed the same admission, and stopped after 20 refusals in a row. The shapes have up to 12 nodes of 4
to 48 units, with 2 copies, 3 copies or 4+2. The figures are shares of the free bytes reported at the start.

| Rule | Worst of 400 shapes | Mean | 2x48 + 4x4, 3 copies |
|---|---|---|---|
| uniform | 42.3% | 88.3% | 90.7% |
| by capacity | 80.8% | 97.9% | 99.7% |
| freest first | 83.4% | 99.7% | 100.0% |
| water-filling draw (chosen) | 100.0% | 100.0% | 100.0% |

The draw is kept only if it leaves as many free bytes as the freest domains would. Spindles cap a domain at about
twice its share of the writes until less than 2% of the capacity is usable.

## Keeping D(Z)

Hall's condition needs D(Z), the bytes of all extents that have a piece in every domain of Z.

- Counting every subset costs 63 counters for each 4+2 extent, and on 128 nodes few are shared. Not built.
- Scanning the extents for each set reads 3 million entries for one question. Not built.
- Chosen: single domains and pairs are always counted. A deeper row is counted by one scan when a search first
  needs it, and is kept current after that. Extents on the same nodes are summed, so small clusters, where
  searches go deep, have little to scan. The search's own bound is the fast path, so there is no second test
  to keep in step, and no credit of unchecked extents.

One step asks for free bytes and least slack, places an extent and adds it. Each space map was filled until it
refused, reached 100.00% of its ceiling, and then lost its largest node with no piece stranded.

| Space map | Extents | Mean step | In the last 1% | p99.9 | Worst | Repair plan |
|---|---|---|---|---|---|---|
| 10 unequal nodes, 4+2 | 74,503 | 5 µs | 6 µs | 31 µs | 67 µs | 63,929 pieces in 18 ms |
| 64 nodes, 3 copies | 110,343 | 14 µs | 31 µs | 71 µs | 1.3 ms | 9,946 in 8 ms |
| 128 nodes, 3 copies | 2,935,486 | 30 µs | 44 µs | 100 µs | 14 ms | 132,121 in 191 ms |
| 128 nodes, 4+2 | 2,935,507 | 37 µs | 94 µs | 378 µs | 147 ms | 264,195 in 418 ms |

The whole run peaked at 346 MiB, its own samples included. The worst steps were not traced: the candidates are
the table of extents doubling, and a scan for a deep row.

**Weak spot.** Very wide stripes on barely enough nodes defeat the pruning. In a separate run on 24 equal nodes,
16+4 took 164 ms a step in the last 1% and stopped at 98.1% of the ceiling, where the search's budget makes it
settle for a safe bound. 8+3 on the same number of nodes took 40 µs and reached 99.99%.

## Repair

Pieces go to whichever survivor is furthest behind its share. A piece that fits nowhere pushes earlier ones along
a shortest path to a domain with room for any piece. That is max-flow on whole pieces, and the one largest piece
that each node holds back is what makes it succeed for mixed sizes. Property tests hold it to a textbook matching.

Until they are moved, pieces on a lost node count against every slack. That is exact for single domains and
cautious for larger sets, so a drain that fails this test is rehearsed on a copy before it is refused.

I took the rehearsal for exact, but the drain meets the extents in another order. A property test failed for that in
one of 33 runs. Of 276,303 allowed drains on tiny random clusters, 64 ended short of headroom, by at most 5 pieces. With
two pieces held back on each node as the rehearsal is judged, 5 did, and with three or four, none. It is now four,
which refuses 3% of those drains, and 0.6% on nodes eight times as large. That is a margin, not a proof.

## Reserves

Growth stops at 6% of the bound, and overwrites wait at 2%, or at 12 and 4 largest extents if that is more. With 1%
for a node's metadata, 0.4% for slots and the held-back piece, 91.9% of the bound is left for users on both
48 + 10x4 and 2x48 + 4x4 (243 MiB for 4 TB), before open extents. The 6% is what that budget leaves for the
cleaner. It has not been tuned against write amplification.
