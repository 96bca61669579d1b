# Stripes that have no failure domain to spare (F2)
<!-- Space and redundancy: turning stripes back into copies when too few failure domains are left -->

**How it showed.** An independent review killed one node of seven, in a cell that was 3% full. After `rebuild_after` every write got ENOSPC, though six nodes took the same loss and went on.
`weir volume policy --stripe none` was refused, since "there is 0 B" free. With four nodes dying in turn, and time for repair after each, seven nodes lost the volume and six kept it.

**The cause.** A 4+2 stripe on six domains has a piece in each. The slack of the set of all domains is then minus the stripes' size, whatever is free, so the headroom was broken and free space was zero.
With five domains a lost piece had no target at all, and each further loss took one more piece. Nothing turned a stripe back into copies, and the command for that was judged by the free space that the stripes had made zero.

## The rule

An extent is *too wide* if it has as many pieces as the cell has failure domains, or more. *Narrowing* rewrites it in the best scheme that its policy and the domains allow, which is usually copies.

| The cell | What happens | Why |
|---|---|---|
| All of them fit, beside the room for overwrites | Their room is kept, writes go on, and all count as degraded until they are narrowed | Any one loss can be repaired, by narrowing, so the headroom really holds |
| They do not, and each can still have all its pieces | They are repaired as stripes, none is narrowed, and writes are refused | Narrowing a part restores neither redundancy nor writes. It would only fill the cell that a new node must then relieve |
| They do not, and they lack pieces | The most endangered are narrowed, down to the room for overwrites and outside the headroom of the others | Each regains its full redundancy, and when the nodes return the cell is no worse than full |

A volume that is given a narrower policy is narrowed in all three cases. The change is accepted if that volume's part fits, so volumes can be changed one by one until everything does.

## Keeping free space true

The space map keeps its demand and its debt for each width, so the headroom can leave out the wide extents without counting anything again. In their place it keeps `new raw bytes - (domains - 1) × old piece bytes`.
One old piece is not counted on, since the level leaves out the freest domain. With `c` copies, a set of `z` domains gets `(domains - z)` pieces back and its slack is shared by `(c - z + 1)`, which is least for `z = 1`. So the figure is safe on unequal nodes too.
It is only an estimate where volumes of 2 and of 3 copies share very unequal nodes, or the new scheme is a stripe. If it proves too hopeful, the cell drops to the second or third row.

The room is subtracted inside the map, and not in admission as that of a conversion is. Otherwise only new blocks would respect it, and the garbage of overwrites would take it with no cleaner noticing.

The first row is entered above the floor of overwrites, not counting garbage, and left below the GC reserve, counting it. So a busy cell does not swing between the rows.

## Options

None of these was built.

| Option | Why not |
|---|---|
| Encode only with two spare domains | It moves the cliff to two losses, and takes the stripes from cells of seven |
| Plan each extent's copies at once, as repair plans its pieces | Stripe and copies are then both counted, 4.5 bytes for each byte. Six equal nodes would go on writing with 1.11 nodes' worth of data, and not 1.67 (calculated) |
| Keep the room, and narrow only after a further loss | It rewrites nothing for a node that returns. But the next repair would write 12 pieces' worth in place of one, just when the extents have least redundancy |
| Narrow a degraded stripe without first rebuilding its piece | It saves 5 of 21 pieces read or written, but full redundancy returns after 16 and not after 5 (calculated). Jobs would also have to take over planned moves |
| Use the queue of conversions | That waits until nothing is degraded, takes a tenth of the spindles, and has no bound |
| List every wide extent as a pending repair | In the second row they would stay for good, and hold up squeezes, scrub and rebalancing, which are what frees room |

## Nodes that come back

Nothing is recorded. A node that returns makes no extent too wide, so the work ends with the jobs that are under way. The copies are encoded again like any others, but not within four times `rebuild_after` of the shortage, unless room is tight.
That is how long a lost node's downtime takes to be forgiven. So a node that keeps coming and going costs at most one narrowing of each extent.

A squeezed extent is copied slot for slot with its bitmap, as in a conversion. While room is kept, a wide extent is not squeezed, and its copies are afterwards.

## The bound

It includes the narrowing from the moment at which a suspect's loss would call for it. It is worked out from the totals of each scheme, since a sample of the suspect's pieces would miss the stripes that have none there.

No new stripe is made that the loss of the silent nodes would leave too wide, unless room is tight. In seed 9 of `--signed-late`, cleaners wrote 2+2 stripes onto the last four nodes for the 19 s in which a fifth was suspect.
All of them had to be narrowed afterwards, and the bound from the start of that time was missed. We had first blamed the refits of fragile extents, but none was due.
A tight cell still makes such stripes, since writes would otherwise stop, so it may still miss a bound that it stated earlier. The test is `no_stripe_is_made_that_the_loss_of_a_silent_node…`.

## What it costs

- In a large cell, writes wait until the wide extents have been listed, at 80,000 a second.
- While the node is only suspect, status offers no free space, as before.
- A drain that would leave a stripe too wide is still refused.

**The tests** are `scenarios/space/narrowing.rs`.

## The offer while stripes are narrowed

Each job under way counted twice, as its new pieces and in the room that is kept for all narrowings. In a tiny cell status therefore offered nothing in 4 seeds of 8. Counting it once showed that the offer was also too exact:
its last extent was refused in 4 seeds of 16. The offer now leaves room for one long piece, and is taken in all of 32.

## Tests that were replaced

`cold_data_becomes_stripes_that_survive_the_loss_of_two_nodes` keeps its name, and has nine nodes in place of eight. It destroys two nodes, and then two more of one stripe to see that the rebuilt pieces are right. On the six that eight would leave, that stripe now becomes copies.

## Why a loss can still stop writes

The fourth promise refuses writes while any extent could not be rebuilt after a further loss. One stripe that stays too wide is enough for that, so narrowing only a part cannot let writes go on.
Narrowing to 3+2 would fit more often than copies, but it would give a volume a stripe that its policy does not name. Nor would it end the limit: seven full nodes leave six that are 94% full, and headroom needs them under 83%.

A drain that would leave a stripe too wide is refused at once and changes nothing. Giving the volumes another policy first does the same work, and says beforehand whether it fits.
