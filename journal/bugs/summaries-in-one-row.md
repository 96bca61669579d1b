# One lost row took all three summaries, and so the volume

An independent test of the known issues at 4c34823a killed two nodes under 4+2 and flipped one bit. Neither the volume nor its snapshot could be opened, in 2 of 2 runs. A bit one slot earlier cost 12 KiB.

## The cause

The instances of a summary are neighbours in their extent. A stripe's last row may have units of one slot, which puts them at the same place of three pieces.
The same goes for a longer summary whose length is near a multiple of the unit, and for the two bitmaps of a squeezed extent of a few slots.

## The fix

`Geometry::may_lose_together` is the rule, and the controller's `fragility.rs` applies it whenever a checkpoint is stored, an extent is striped, or a term begins. So it finds what earlier releases stored too.
A fragile summary is refitted, as those of version 9 are. With k data pieces it gets 2k repeats. A sector touches two rows, which hold 2k slots, so one instance is left wherever a later squeeze moves them.
An extent that is too short to keep its bitmaps apart stays as copies, or is refitted into them.

The tests are in `redundancy/lost_rows.rs` among the scenarios.

## What it cost, and what remains

That first fix left each such extent fragile between its striping and its refit, which waits for a gateway, for repairs and for room. One that was full, or had had its one set of repeats, stayed so for good.
Now encoding, conversion, narrowing, squeezing and refits all ask `sturdy` for their scheme, which answers with copies wherever only those are safe. The encoder leaves such an extent to a refit, which writes the repeats and the stripe in one go.
The tests are `an_extent_that_goes_cold_while_no_gateway_runs_is_striped_only_once_it_has_its_repeats`, and those in `fragility.rs`.

By arithmetic, under 4+2 that concerns under 1% of the extents that end in a summary of one slot. They stay as copies while the cell is short of room, and for good if they cannot take repeats.
A squeeze is left out if its stripe would be fragile and its copies would be no smaller.

- A checkpoint whose root is stored only after the encoding of its extent has begun is found afterwards, as before.

The fix changes the scene of the script that showed the bug, since no row is left with just three summaries. Its copy picks the same extent by its volume's length, flips a bit in the first summary of one piece, and kills two other nodes that have summaries.

## Old data stayed fragile for as long as the cell was busy

A refit was optional work. It waited for repairs, moves, clients and spare room, while status called the cell whole. And a lone summary in a full extent could get no repeats at all, since their numbers would lie beyond 1 GiB.

Fragile extents now have a queue of their own, which waits for none of those. From version 11 on they count as degraded, with a bound that follows from the time that a gateway is given for an order, and `weir upgrade finish` waits for them.
They do not count earlier, since a rolling upgrade waits between its steps until nothing is degraded, and the full extent cannot be mended before the switch.

For that extent, version 11 lets a sealed extent be up to twice as long as one that is written (`MAX_STORED_SLOTS`). A location has always had 20 bits for the slot, so only the checks of nodes, jobs and bitmaps had to change.
We had proposed a second extent for the repeats. That would have needed a new record, with rules for its keeping, squeezing and deletion.

The tests are `fragile_data_counts_as_degraded…` and `a_summary_of_version_9_that_ends_a_full_extent_gets_repeats`. A node was also given a piece of that length once, but no whole cluster has refitted a full extent.
It costs the first hours after an upgrade from 0.2.0 one rewrite at a time for each gateway, at the nodes' background share, where the pace allowed a tenth of the spindles.

## What was rejected

- The gateway could pad the extent or add a repeat at the checkpoint. But it knows neither the extent's final length nor its later stripe, a squeeze moves the slots, and stored data would stay as it is.
- To store 33 instances always, for the widest stripe, would make every checkpoint much larger.
- To leave every such extent as copies would double up to 1 GiB for good.
- Equal slots in one row add an equation, so parity could often give them back. It cannot where the instances lie in two neighbouring rows, and each salvage would have to be told which slots are equal, in a new format.
