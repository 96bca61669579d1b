# A model of sealing, fencing and takeover
<!-- Finding out whether it is right: every ordering of sealing, fencing and takeover -->

The orderings that break a takeover take about ten particular steps, which random seeds seldom find.
An exhaustive model goes through all of them for one extent, and calls the gateway's own code to find the log's end.
No promise breaks in millions of states, and each planted flaw does break one.

The simulator samples orderings, and the ones that break a takeover take ten particular steps. `weir-model` goes
through all of them for one extent, calling the gateway's own `find_end`:
`cargo test -p weir-model -- --nocapture`. Two copies of three slots have 130,954 states, three copies of two
slots 5,726,540, and no promise breaks in any.

| Planted flaw | What breaks | How |
|---|---|---|
| Seal at the shortest copy | A seal keeps what was acknowledged | A copy is wiped after the acknowledgement, and answers 0 |
| Appends after a restart | Nothing is acknowledged beyond the seal | The one fenced copy restarts, and so forgets its fence |
| Every copy fails | A seal keeps what was acknowledged | With all copies written off, the end is 0 |
| Seal while a silent copy is short | Some copy has every sealed slot | The only copy that had the last slot fails |

The last row is the one to remember. One witness is enough to find the end, and to stop the old owner. It is not
enough to serve from: the witness may hold slots that were never acknowledged and are nowhere else, and once a
reader has seen them they must not vanish. A successor has to mend every copy that is not written off, or give
those slots their full count some other way. Acknowledged slots are safe either way.

## A blackout, and one node stays away

After a power cut no copy is a witness, so a successor needed an answer from every copy. In an audit even 3-copy volumes then waited for an
operator. Now, once it has been silent for `rebuild_after` since the others returned, **two intact copies** settle the end (`presume_end`). A copy is intact if its node has
the disks that it had, and knows of no damage. At first they did so after 3 s, which [lost writes](bugs/guessed-log-end.md).

A second audit brought every node back but for one disk, and the volume waited again, since the node was up. A node's answer that the disk has failed now counts as
its absence does.

The model lets a successor presume at any moment, and a copy lose slots either knowingly or unnoticed. The silent copy may return at any time.

| Rule, or fault | Result |
|---|---|
| Two intact copies, with any two failures of which at most one is unnoticed | Nothing breaks |
| Any two answers, which was our first thought | Two nodes return empty while the third is slow to boot. That is within the policy's tolerance, and loses writes |
| One intact copy, which 2-copy volumes would need | One unnoticed rollback loses writes. So they still wait, and status names the node |
| Both intact copies rolled back unnoticed, and the third lost | Loses writes. This is the third fault that we accept |

The simulator's storms set back as many failure domains as the policy survives, with one more node slow to boot. They do so while no other fault
is in force, since any might keep that node away until it is lost.

## The cut, which that model left out

The gateway chose "some other way": it writes the doubtful tail again, takes a checkpoint, and seals the extent short. The
model went on sealing at the end, so it could not see the [loss of data](many-machines.md#100000-seeds) that four seeds in 100,000 found
there. A second model, `Cut`, now has a log of several extents, checkpoints in three steps, the replay, and two takeovers that
may each doubt any part of each open extent. It calls the gateway's `checkpointed_slots`, and has 944,921 states.

| Never cut off | What breaks | Steps |
|---|---|---|
| The summary (the first rule) | A block that only the checkpoint refers to | 9 |
| That, and what is not replayed (the first fix) | A page of the map in an extent before the summary's, which the next checkpoint leaves where it is | 11 |
| All up to the summary | Nothing | |

Our first version wrote every page at every checkpoint, and so found nothing wrong with the first fix.

Leases are not modelled. They are the simulator's to check.

## A slot that no copy has intact

A takeover also cuts the log at a slot that it cannot read while it evens out the copies, but only if an intact copy ends before
that slot. An acknowledged slot was synced on every copy, so this one was never acknowledged. Never
cutting would let one rotten, unacknowledged slot keep a volume down. [The model checks this too](one-rule-for-the-end.md).
