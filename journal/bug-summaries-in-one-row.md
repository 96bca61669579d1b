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

Each such extent is rewritten once more. It is as fragile as before between its striping and that refit, which waits for repairs and for room. Status warns with `fragile_data` meanwhile.

An extent's record has room for one set of repeats. So an extent that got its repeats as copies, or under a narrower stripe, gets no more, and nor does one that would outgrow 1 GiB. Its summary could still share a row. To mend that needs a new format.

The fix changes the scene of the script that showed the bug, since no row is left with just three summaries. Its copy picks the same extent by its volume's length, flips a bit in the first summary of one piece, and kills two other nodes that have summaries.

## What was rejected

- The gateway could pad the extent or add a repeat at the checkpoint. But it knows neither the extent's final length nor its later stripe, a squeeze moves the slots, and stored data would stay as it is.
- To store 33 instances always, for the widest stripe, would make every checkpoint much larger.
- To leave such an extent as copies would double up to 1 GiB for good.
