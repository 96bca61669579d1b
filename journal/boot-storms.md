# Boot storms
<!-- Space and redundancy: two hundred clones that read their template about once -->

Clones read the same pieces, but each looked cold by itself, and their sequential reads and map pages were never promoted.
So 200 clones read their template from the spindles 8 to 114 times over.
A gateway now counts, promotes and shares a template's reads as one volume's, and 200 clones on four gateways cost the spindles no more than one does.

## The measurement

`cargo run --release -p weir-sim --example boot_storm` boots clones of a 64 MiB template in 4+2 stripes, on eight nodes with one spindle each and
nothing of it on flash. Each clone makes the same reads, one at a time: two long sequential ones, and then files of all sizes. Figures are multiples
of the bytes that one boot reads. They include what is prefetched, which is why one clone alone is not at 1.

| Clones | Read from spindles, before | After | Promoted to flash, after | Slowest boot, before | After |
|---|---|---|---|---|---|
| 1 | 2.5 | 1.9 | 1.8 | 1.3 s | 1.1 s |
| 200 at once, on 4 gateways | 8.1 | **1.7** | **1.4** | 2.1 s | 1.5 s |
| 200 within 10 s | 114 | **1.6** | **1.5** | 2.2 s | 1.1 s |
| 200 at once, on 16 gateways | 10.8 | 2.7 | 1.4 | 2.7 s | 2.0 s |
| 200 at once, in 3 copies | 16 | 4.1 | 3.2 | 2.2 s | 1.4 s |

The simulator has no limit on processors, so these say nothing about a node that all clones read at the same moment.

## What changed

- **Reads are counted under the extent's creator.** Counting under the family would make each clone's private blocks look 200 times as hot. A write carries only the clone's own count, for the same reason.
- **A template's sequential reads are promoted,** including what is read ahead. That was most of the cost. A backup of a clone is such a read too, so each clone may promote 1 GiB an hour in this way.
  We considered promoting only what a second clone asks for. Every gateway would then have read the template once for nothing.
- **Its map pages and summary are promoted.** The node then also makes concurrent readers wait for one seek.
- **An overwrite does not take the old version off flash.**
- **Clones on one thread share a read of the same slots,** and one `Describe` if news of a move was lost. That news itself comes once for each gateway.
- **Long reads of a template are not hedged.** Each gateway hedged the same late read, and each hedge of a stripe reads four pieces. On 16 gateways that alone was 5.3 against 2.7.

## What did not help, or was not needed

On 16 gateways, at 5.3 before the last change:

| Tried | Read from spindles |
|---|---|
| A node waits 400 ms for another read's promotion, not 40 | 5.1 |
| A node also waits if only a part of the read is being promoted | 8.8 |

Clones do not share map pages or tables of extents in memory. A table takes 25 bytes an extent, pages can be evicted, and reading one again is a hit on flash.

## What is left

- A template in copies is on flash once for each copy that some gateway is nearest to. Reading only the first copy would put all of its load on one node.
- A read of many runs is gathered into one call for each node, and those calls are not shared.
- One piece of a stripe is on one node. Sharing reads bounds that node's load by the number of gateways' threads only while clones are in step.

## With sorted runs, and many gateways

These are a hundred clones at once. One clone alone reads 2.2 to 2.3.

| Read from spindles | In stripes, on 32 gateways | In copies, on 32 gateways |
|---|---|---|
| At first | 3.4 | 7.6 |
| All gateways read a template's first copy | | 3.1 |
| And none hedges a first read of it at once | | 2.4 |

So the first of the points above is reversed: a template has many extents, and their first copies are on all nodes.

The second is mended for spans of 64 KiB or more, which are now read alone and shared. A hundred clones had each asked one node for the same 800 KiB. That kept its flash so busy that it seemed frozen,
and every gateway decoded. With a template of 16 MiB on 16 gateways, that took up to 5.6 in about half of the seeds. One seed in twelve is now above 3, at 3.3.

The scenario of sixteen gateways allows 3.0, and a template in copies still exceeds that in about one seed of nine. We suspected the hedges of small reads, and took them out. Four seeds then read 2.58 to 2.81, against 2.70 to 2.81 with them, so they stay. The cause is not known.
