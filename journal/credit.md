# Credit: writes without a controller
<!-- Control and operation: gateways open extents by themselves while no controller answers -->

## The problem

With [leases on nodes](leases-on-nodes.md), reads outlasted the control plane. Busy writers still stopped after 5 to 11 s, when their open extents were full, and a guest that reads and writes then stops altogether.
[The design page](../docs/design/credit.md) says what was built.

## The options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Open spare extents ahead, for each volume | Later extents overtake their numbers. Every takeover must fence them all, and an idle volume's room is of no use to a busy one |
| Blank extents for each session, whose first slot names the volume | It needs no notes. But a takeover must fence every blank, so after a blackout one late node holds up all volumes of every gateway. Blanks of one size also waste most of their room on idle volumes |
| Notes in the recorders' memory | A blackout during the outage loses acknowledged writes |
| Notes beside the recorders' copy, closed by the recall of the lease | This was [the plan](leases-on-nodes.md#writes-the-design-for-reserved-room). It needs a new format on the nodes, and notes must be carried through each change of recorders |
| Notes in an ordinary extent with three copies | It stops when one of its nodes fails, which is the case that this is for |
| **Notes in an ordinary open piece on each recorder of the day, counted by their quorum** | Appends, fences, incarnations and "intact" are as they were. The node gains one call, which reads notes. The holders of a credit never change, and a change of recorders just brings a new credit |

Safety then owes nothing to leases or clocks. One condition, that a lease has not run out while its session has credit, makes claims, rescues, detaches and evictions wait for the notes.

## Smaller choices

- **Seals are not notes.** What an unsealed extent holds beyond its acknowledged length is also the first thing in the next, so a replay needs no seal. The price is many open extents.
- **Checkpoints are not notes.** One is stored when changed pages must leave memory, and the last is committed with the deletions of all. The price is a long replay if the gateway dies.
- **Credit is not in the space map.** As open extents it would have lowered the reported free space and made cleaners hurry. It is added only for the length of a check.
- **Its size follows the spare room, and not the rate of writes.** It costs nothing, and a rate from before the outage says little of the peak during it.
- **An overdue opening is given up, and the next one draws.** If it drew itself, its new number could be overtaken by a later opening that the controller does answer.
- **A note has no epoch.** A late claim can begin an epoch that the gateway never hears of, and it goes on writing under the old one.
- **A gateway discards a grant of its own volume if it has made a note since it asked.** That grant may lack the extent.
- **A log that leaves a late node does not use credit** while a controller answers. Each use would replace the credit, and the log already has its escape.
  On credit it does not leave a copy that only trails, and keeps its extents open at rest, since nothing gives the rest of an extent back.

## The model

It has one volume, two credits with different holders, any number of leaders that fence, a store that loses what was unsaved, and a holder that restarts as it was, rolled back or wiped. It runs the product's rule for ending a credit.
It has no leases: a session may end at any moment. The rules held at the first run, and all 13 planted flaws are caught.

With two extents, the search had 8,317,054 states for four holders and 28,990,714 for a change of holders. That ran once, in 320 s. The tests use one extent for those, and two extents with two holders.
Notes that ride on an opening came later. They are a hand-in and an opening in one commit. The model has them too, with a fourteenth flaw that opens the extent first.

## What the simulator found

| Found | Now |
|---|---|
| **Older bytes.** A store was restored from itself after a write on credit. The restore dropped the credits with the sessions | A backup keeps its credits, and their notes are taken before any grant |
| With a store that takes 1 s for each request, writes waited 2.2 to 2.3 s. Late renewals counted as an outage, and the next opening waited for the hand-in and then for itself | Credit is used after 1.6 s with no answer at all, and an opening carries the notes that it must follow. The two were not tried apart |
| Recorders without flash take no appends, and cannot answer a fence after a restart. A takeover waited for them for good | They are no holders |
| `metadata dismiss` gave a holder up although its disks were only late. With two destroyed nodes that made a lost quorum, and a sound volume gave errors | Only `node forget`, or a node's own word that it has other disks, gives a holder up |
| A change of policy waited up to 0.5 s for a credit with the old number of copies | That credit is ended at once |
| **An older bug:** a leader that had lost its store replaced a dead recorder in memory. Its orders named the new roster, so every recorder dropped its roll, and reads stopped | Orders name only a roster that has been committed |
| **An older bug:** when a recorder's copy grew, its flash cache lost the last half second of promotions, which were the blocks just rewarmed | A small index is saved first |
| A volume that has moved to another thread needs a controller for its next write, since its permit stays behind | It [claims at once](#outages-just-after-another-event) |

Three scenarios of a late node failed when credit drew on the controller's random numbers, with 31 to 57% of writes slow at first. They pass since credit has numbers of its own. So they held only for some placements, which [has since been traced](tests-that-guard.md#tests-that-held-by-luck).

## Results

These ran on real processes with etcd and eight nodes of 1 to 4 GiB, in the test profile on an overloaded machine. Four volumes made 800 writes and 900 reads a second.

| Fault, for 300 s, with a largest node killed halfway | Longest wait | Read through another gateway, with the owner frozen | Runs |
|---|---|---|---|
| All controllers are killed | 0.1 s | Every block was right | 2 |
| Two of three etcd members are killed | Under 0.05 s | Every block was right | 1 |

The last build ran 1,444 random seeds of six kinds, and all were clean. The build before it had 3 failures in 1,646, which were judged only from their logs.
In two, a node took its own flash for that of earlier disks, and gave up (1228, and 1059 with `--nvme`). In one, a spindle stayed missing in a cell too small for credit (1066).
On a still earlier build, a scrub did not end while a node stayed slow (1127 with `--checked`). That was not traced.

## What is not known

- An hour at 300,000 op/s has not been run. By the sizes alone it fits, if the cell has 3 TB of spare room. A credit has at most 131,072 notes.
- How long a takeover takes after such an hour, and how much memory its replay needs.
- What the check of the cover costs the leader with a thousand gateways.
- Groups are spread so that some outlast any one failure. In a small cell, two failures [could leave none](#two-failures-in-a-small-cell).

## An independent review

It ran 870a5e6e on real processes through 207 rounds of outages, with kills, freezes, cuts, blackouts, drains, rollbacks, lost stores and wiped disks, and found no lost write, wrong read or panic.
Four outages of 40 s with a dead node held no write for longer than 0.65 s.

It did find gaps. When the controller was lost 2 to 5 s after all nodes had restarted with it, reads and writes stopped in 7 of 7 tries, and at 7 s they did not in the one try.
In 8 of 52 rounds, whose outages began within seconds of a drain, a new policy or a recovery, writes waited 4 to 11 s. With a gap of 2 s after a drain or a new policy, none of 10 did.
The cause has not been confirmed. A new leader waits 2 s before it reviews credit, and one credit ends before the next is given, which would explain the writes.

## Outages just after another event

A scenario killed the controllers at 100 moments after each event, with one volume on eight nodes. These are the moments at which its guest stopped, in virtual time.

| After | Steps | Before | Now |
|---|---|---|---|
| The command for a third copy | 10 ms | Up to 0.41 s | None |
| The command for a drain | 20 ms | Up to 0.02 s, and from 0.22 to 0.40 s | Only at once |
| A move to another thread, by a volume that then rests | 10 ms | All | None |
| The store is erased | 80 ms | None | None |
| Nodes and controllers restart | 120 ms | Up to 6.6 s | Up to 6.7 s |

On real processes, three volumes changed gateways up to four times a second, which keeps changing the gateways' shares, and then the controllers were killed. A writer at each of three gateways stayed where it was.
Before, 10 of 45 writers stopped, in 6 of 15 outages. Now 3 of 90 did, all in one of 30 outages, which was not traced. The machine was overloaded both times, and no answer was wrong.
The audit's `credit-swap-2` had a stalled writer with seed 2 on a77f192c. On 4fa8aa29 it held with seeds 2 to 4, but a seed does not fix its timing, so it can still meet the gap.

**We had blamed the order of ending and giving, but most of the gap was idle.** The next credit waited for a tick, and then for a renewal that the leader was holding for 0.4 s. These changes were not tried apart:

- The next credit is given in the step that ends the last, and a held renewal is answered as soon as there is a new credit or roster.
- Credit is given during a change of recorders, with the next panel as its holders. Before, a gateway had none until the change was over.
- A new leader does not wait its 2 s once every node is up.

**Giving the new credit before the old one ends** would close what is left of that gap, and was not built. [Revisions](bugs/gap-in-credit.md) came later. Both would need room, so each would be half as large, and notes would have to be ordered across two notebooks.
A change of recorders would still have its moment without a roll.

**A permit cannot go along with a move between threads,** though that was our first plan. A new connection that finds the writer's epoch over tells nobody, since any later writer has claimed after its lookup. A carried permit would break that, and a late write could land.
So the writer claims again at once, exactly as its next write would. It does not if a connection has been opened since its last write, or the target of a migration would be shut out.
The price is that a connection which is opened during the move itself may have to connect again before it can take over, as if the writer had written just then.

**The blackout is a limit.** Restarted recorders cannot say that no leader ran ahead, so the leader gives no roll for 6.4 s. A gateway whose lease has lapsed serves nothing during that time anyway.

**Status** counted every credit on record. It now counts one only if its gateway has named it, the recorders would extend its lease, and a quorum of its holders has not restarted. Of that it counts the groups whose nodes all answer and have not restarted.
At the same 500 moments it never showed credit before a guest stopped. It does not know of a connection that has yet to claim its volume.

## Two failures in a small cell

Each group went round the domains that the others used most. That repeats a few patterns, so on five equal nodes the loss of n0 and n3 left no group of three.
A group of three now first goes round a pair that would take all groups so far. `some_credit_for_three_copies_outlasts_any_two_nodes_of_a_small_cell` tries every pair of 5, 6 and 7 nodes, and fails without that.

It still does not where the group would strand free space, as one does that goes round the only two large nodes. That room [has been reported as free](bugs/credit-strands-space.md), and a wait is the lesser harm.

## The rules in full

This is the detail behind [the manual's page](../docs/design/credit.md), as it stood at release 0.4.0.

- **Groups** of nodes in distinct failure domains, each with so much room. They go round each other's domains, so that some outlast any one failure, or with three copies any two. In a large cell nearly all do. They go round fewer where that would strand free space.
- A range of piece identifiers, and with credentials a key.
- **Holders**, which are the [recorders](../docs/design/recorders.md) that could take appends when the credit was given or revised. They have the same quorums as recorders.

Half of the cell's spare room is shared among the gateways, by how many volumes each owns. Room is spare as far as the cell could do without it and not be nearly full.
`weir status` shows how much of it could be used at once, and has that as `credit_bytes` in JSON. It leaves out a credit that its gateway has not taken yet, or whose lease the recorders would not extend, and groups with a node that is away or has restarted.
It also names the `gateways_without_credit`, and the `migrating_volumes`, whose targets could not begin to write.

Credit is not counted as used, so it changes neither the free space nor the placement of other extents. It is placed as if it were half as large again.
Once it would no longer fit with a quarter more, the leader revises it. If it would not fit at all, the leader ends it, and other extents wait until that is done. So the headroom holds even if all of it is used.

A cell gives no credit while it is nearly full, or while no failure domain is left beyond a volume's copies.

Nothing is sealed meanwhile, so the extents stay open. A checkpoint is stored only if the gateway needs the memory, and is committed later. A snapshot that was under way waits, and is committed before it.
If the gateway dies before that, the next owner replays all that was written during the outage.

A credit must change when one of its nodes restarts or takes no more pieces, when the recorders or the failure domains change, when a volume needs more copies, when the gateway's share changes by much, and when it is the largest and another gateway has found no room.
One that has no notes is changed in place, so the gateway can draw at every moment:

1. The leader **offers** the next **edition** of the credit.
2. The gateway keeps to the groups that both editions have, and would have each note saved by the holders of both. Then it accepts.
3. The leader records the edition. Once that has been saved, the gateway forgets the one before.

A revision takes two such steps. The edition in between has half of each old group and half of each new one, so it needs no more room. A gateway that has made a note accepts no more offers.

After a raise of the failure domain, each renewal shows the groups that lie within one domain without room, and the gateway stops drawing on them at once. Status warns until no credit has such a group.

The leader fences the notebooks, as a takeover fences a log, and turns their notes into ordinary open extents. It needs as many answers as to [validate a store](../docs/design/recorders.md#beginning-a-term), and after [a cold start](../docs/design/recorders.md#after-a-cold-start) all of them, unless the gateway is still running.
**A session's lease has not run out until its credit has ended,** so its volumes cannot go to another gateway before. If too few holders answer, status names them.

A credit also ends, and another is given, when it cannot be revised. One that has been used is kept until the store has been prompt for 2 s.
The gateway has none [for a moment](../docs/reference/known-issues.md#without-controllers) then. After a blackout of the nodes, a leader must have run for 7 s before guests can do without it, since it first waits out the leases that the recorders have forgotten.

If a gateway is lost together with the notebooks of a whole quorum, nobody can tell whether it had used its credit. That is more than any policy survives.
Its volumes then give errors until `weir volume accept-loss`. So does a volume with a note that the leader must reject, which only a bug could cause.
If the gateway is running, such a credit ends only after it has had 2 s to hand in its notes.

A backup keeps its credits, and their notes are taken before any volume is granted. Its volumes need `weir volume accept-loss` anyway, so a holder is waited for only until it is suspect.

| Decision | File |
|---|---|
| Notes, and when all have been taken | `wire/types/credit.rs` |
| Editions | `wire/control/credit_revision.rs`, `gateway/discovery/revisions.rs` |
| Who gets credit, and when it changes | `decisions/state/credit_review.rs` |
| Taking notes, and ending a credit | `decisions/state/credit.rs`, `decisions/ownership/credits.rs` |
| Its room | `decisions/space/credit.rs` |
| Drawing on it | `engine/extents/credit.rs`, `engine/cell/wallet.rs`, `gateway/discovery/notes.rs` |
