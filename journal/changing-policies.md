# Changing a volume's policy
<!-- Space and redundancy: converting what is stored, shared extents too, and what will fit as stripes -->

A volume kept the copies and the stripe that it was created with, and status hid what stripes add: one cluster took 1.65 times its free space.
A change of policy now only rewrites records, and the controller converts whatever extents no longer fit, with the job that encodes.
Beside the promise of free space, status gives an estimate for stripes, which real fills exceeded by 2 to 6%.

## Who converts

| Option | Verdict |
|---|---|
| The owner's cleaner copies the volume | No. It changes the map, so it cannot convert what snapshots keep, and it needs a gateway and its network |
| **The controller rewrites each extent** | Chosen. No location changes, and it is the job and the switch that encoding and squeezing use |
| Add or drop one copy, and keep the others | Not built. It would write a third as much for 2 copies becoming 3, but nearly all data at rest is in stripes, which must be rewritten anyway |

An extent is due if its scheme is neither its policy's copies nor its stripe. That follows from the records, so there is no list to keep durable, and a second change
in the middle of the first needs no special case. An open extent is sealed first. Converted data goes straight into a stripe, since it would otherwise be rewritten twice.

## Shared extents

A clone with three copies cannot rest on a template with two. Refusing the change until the clone was flattened would have been simplest, and would have cost
a copy of the template for each clone. Instead an extent has the strongest policy of all versions below its keeper. That is worked out
in one pass over the tree: at a change, at the start of a term, and after deletions if the cell has several policies. So when the one demanding clone is deleted, the template goes back.

## Room

The change is refused if its net growth is more than is free. Once accepted, that growth is taken out of `free_bytes`, so the figure stays a promise,
and a second change cannot count on the same room. The check adds up raw bytes, which on very unequal nodes can be too hopeful. So each conversion is also admitted by itself,
leaves the reserves alone, and is reported in status if it finds no room.

## Leases

Whether a lease that has run out may be revived depends on the number of copies, and the answer is "yes" for a number that none of the gateway's volumes has.
A gateway that had not yet heard of a change would have used that empty answer. So a volume whose policy has changed counts for both numbers until its next grant.

## What will fit as stripes

The estimate is the space map's free space for the stripe, plus what encoding the present copies will give back, less the reserve for copies, in which new data arrives.
The scenario `about_as_much_fits_as_status_expects_of_stripes_on_equal_and_unequal_nodes` fills cells until writes are refused:

| Nodes, in MiB | Taken over estimated, 4+1 | 4+2 |
|---|---|---|
| 8 × 16 | 1.02 | 1.02 |
| 2 × 48, 32, 24, 2 × 16, 4 × 12 | 1.05 | 1.06 |
| 96, 7 × 12 | 1.02 | 1.02 |
| 5 × 16, too few for a stripe | 1.02 | 1.02 |

It is low on unequal nodes because copies can use room that stripes cannot reach.

## Promised room was not kept

At first the room for a conversion was taken only out of the free space that status reports. Seed 9100809 with snapshots then filled the cell with writes and flattening, which go
by admission and not by that figure, and 3 MiB was never converted. Admission and copying out now leave that room too. A conversion may also use half of the reserve for overwrites,
because new data is admitted a whole extent at a time and can overshoot.

## Finer rules of policies

This is the detail behind [the manual's page](../docs/guide/volumes.md), as it stood at release 0.4.0.

**A new policy** holds for every write that begins after the command has succeeded. The command waits until the volume's gateway has left its old
extents, or has lost the volume. If that takes over 10 s, it fails and says so, the change goes on, and the command can be repeated. What is stored is converted in the background, behind clients and repair, and goes
on after any restart. The volume's last writes need a gateway for that. `volume show` and `status` say how much is left, and until then that part is only as safe as it was. It includes the map that finds the
volume's blocks, so use `--wait` before you count on the volume surviving more. The volume's
snapshots change with it, and its clones do not. Data that several of them share gets the strongest of their policies, so giving one clone a
third copy converts its template too. The change is refused if the conversion would not fit, and otherwise its room is taken out of free space at once.
Copies whose number is right are not converted: if the policy has gained a stripe, they get it as they go cold, like any others.
