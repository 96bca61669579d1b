# A takeover kept to an end that it could no longer read

An independent test at 4c34823a found that a volume of three copies was never served after a blackout, although all acknowledged data had good copies.

## How it showed

The last write had reached only one copy. Either a sector of that write gave a read error, or that node or its spindle died between the takeover's fence and its read. Status said to start nodes that were out of reach, and `accept-loss` was refused.

## The cause

The takeover chose the longest copy's end once. When it could not bring the other copies up to it, it went on, and the replay asked for those slots for ever.

## The fix

A bad sector is now [a damaged slot](unreadable-sectors.md), at which the log was already cut if an intact copy never had it. That cut needed an answer from every copy, so one more dead node still stopped the volume.
It is now also made once the silent nodes are lost. For that slot to have been acknowledged, every copy would have to have failed. The takeover's model has this rule too.

While a replay lasts, each end that some copy lacks is decided again every second. If it comes out shorter, the volume is recovered afresh, which is what a successor would do. Waiting requests are kept.

The controller had the same flaw when it ends the log of a volume that has no owner. Its copying failed for ever at such a sector, so it now cuts the log by the same rule.

The tests are in `takeovers/failing_copies.rs` among the scenarios. At first they could not set their scene: they waited 20 s before starting a gateway, and by then the controller had ended the log.

## What it cost

A replay of over a second fences its open extents again if a copy is short. A death still costs a wait of `rebuild_after`, as one before the fence does.

## A bad sector that was already known

Such a copy did not count as intact, so with another node dead the volume waited for `weir node forget`. Yet it knew its length as well as before somebody had read that sector.
A node now tells damage that shortens a piece from damage that does not. The record of an unsealed piece keeps that in `uncut`, which earlier releases ignore until the seal.
The test is `a_copy_whose_node_knows_of_a_bad_sector_still_says_where_the_log_ends`.

A slot that rots in the journal still ends its piece at the next start, and that copy then proves nothing. An earlier release that made that start left the field set, so a node that went back and forward again could vouch for the short copy. A review found that by reading.
The record now has `uncut` in the place of `damaged`, and not beside it. An earlier release that shortens the piece sets `damaged`, and a record with both proves nothing. The cost is that such a release knows of the bad sector only once it reads it.
The test is `a_copy_with_a_bad_sector_vouches_for_its_length_unless_an_earlier_release_has_shortened_it`. It stands in for that release: a try on real processes never got a start to shorten the copy.

## What was rejected

- Cutting as soon as the holder is silent would take a slow node for a failed one. With two disks that had gone back, that loses an acknowledged write.
- Going back to the fences whenever the catch-up cannot read would never end with a node that is slow enough to fail its probes, which the replay waits for.
