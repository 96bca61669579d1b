# Writes stopped if an outage began while a credit was being replaced

An independent review of 870a5e6e found this, and it was a known issue of 0.3.0. It is mended, except for the credits under "What is left".

**Cause.** A session has one credit. That had to end before the next was given, which takes two commits and a renewal.

## The options

Any fix must leave records that a leader of 0.3.0 reads safely, since one may take over at any moment. Only the last was built.

| Option | Verdict |
|---|---|
| End one credit and give the next in one commit | The gap from the fence to the gateway's news remains |
| A second credit under the key of a session that does not exist | 0.3.0 takes it for a backup's, and ignores its notes of volumes that have an owner. That loses writes |
| A second credit in bytes that follow the record | 0.3.0 drops them, and confirms the notes of a credit that it does not know. That loses writes |
| A second credit under a new key | 0.3.0 cannot read such a store, so it needs version 11 |
| **Revise the one credit in place** | Every record is an ordinary credit |

**Fix.** [The design page](../../docs/design/credit.md#revising-a-credit) describes revisions. A credit that makes room for another gateway's is revised too, and at most every 3 s. Before, that could end the largest credit twice a second.
The gateway hears of a third copy before its credit has room for one. So it draws under the policy of its grant until then, and the new policy is not in force before.

**The model** has three leaders, three revisions towards any of three goals, a store that goes back, and acceptances that come at any time. Its 25,200 states held at the first run, and all six planted flaws are caught.

**A wrong guess.** A revision cannot give a credit more notes, so we first gave each enough for the whole cell's spare room. But a notebook takes its full size on every holder, and the sixth gateway's found no room on small nodes.
Now the size goes by the credit as before, and the gateway makes it smaller when the credit has shrunk.

**Cost.** A revision takes two commits and three calls. An outage that begins in the middle of one finds half of the credit.

## What is left

These credits still end before the next is given:

- One that has been used, until the upgrade to version 12 is finished. From then on it [gets a sequel](#a-used-credit-gets-a-sequel), unless its room is needed or used up, or a command waits for a third copy.
- One whose room is needed at once, as when a node drains that has most of it.
- One that must grow more than eightfold, or needs more holders than it had when the leader took over. Only the leader that gave it knows that it has spare identifiers.
- One whose gateway runs another release than the leader.

**Tests.** In [`early_outages.rs`](../../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs), `a_guest_goes_on_if_the_controllers_are_lost_while_its_credit_is_being_replaced` failed before. The four after it also lose the gateway.

On real processes four volumes kept moving among three gateways, and the controller was killed eight times. No writer waited for a second, and no block was lost. One gateway ran 4c34823a, and so did the controller in two of the rounds.

With fewer excuses, 210 of 212 seeds with `--outages` were clean, on a build just before 734dabb0. In the other two a read waited.

- In seed 55 a resting reader's volume had changed owners 25 s before. That has been [mended](moves-before-an-outage.md).
- In seed 117 the store failed 17 ms into a new term, after two failovers in 5 s. It has not been traced, and later builds pass that seed.

## Why a used credit needs version 11

A leader of 0.3.0 may take over at any moment, and must then lose no write.

1. It takes a note only from the credit that is filed under the session that owns the volume. Any other it drops, and still confirms the hand-in. `a_credit_without_a_session_opens_no_extent_of_a_volume_that_has_an_owner` shows that with the same rule of this release. So a second credit under a fresh session loses writes, and only one recorded credit counts for a volume.
2. A gateway cannot learn of a commit at the instant that it happens. To draw at every moment, it must therefore make notes that mean the same before and after each change of that record.
3. A note's pieces follow from the credit's origin and the note's index, and with credentials its key follows from the credit's key and that index. So no such change can set the index back, or move the origin.
4. The notebook lies just below the origin, and has a slot for each index. So the same holders can never be given a fresh notebook. It is closed when its holder restarts, and it has at most 131,072 slots.

Sooner or later a used credit must therefore end before the next can be drawn on. These ways round that were rejected on paper:

| Option | Against |
|---|---|
| Revise a used credit for as long as its notebook serves | The expected failure would pass, but the gap would only move to the next restart of a holder. Meanwhile every holder would keep an open piece of a 32nd of the credit, which the space map does not count |
| Pass through an edition without a key, so that the origin can move | All that is written in an outage at that moment would be unsigned, and a holder could forge notes |
| Record two credits in a way that 0.3.0 refuses | A cell that goes back to 0.3.0 at that moment would have no leader |

## A used credit gets a sequel

Writes stopped if the controllers were lost again just after an outage, which is when that is most likely.

**Deleting the rule would not do.** A used credit could simply be kept. But it can no longer be revised, so the gap would come with the next restart of a node or change of shares, and each holder would keep its notebook meanwhile.

**Fix.** The leader records one more number in the credit, which is where the pieces of its **sequel** begin. The sequel has the same holders and the room that is left, no notes, and a key that is derived from the former. So nothing else that the leader asks of a credit changes.
The gateway turns to it once it has handed in all its notes. When it names the sequel, the leader lets that take the credit's place, with no fence. It has no notes, so an ordinary revision then gives it back its room.
If the gateway dies, the leader ends the credit and then the sequel, since it cannot know which was in use.

**The model** is [`credit_sequel.rs`](../../crates/testing/model/src/credit_sequel.rs). It holds, and catches four planted flaws. It shares no code with the product.

**Cost.** A field in the record and a kind of news, both of version 12. A gateway that dies between the two steps takes a second round of fences.

**Tests.** `a_guest_goes_on_if_the_controllers_are_lost_again_while_its_used_credit_is_being_replaced` was expected to fail. `nothing_stops_or_is_lost_while_a_used_credit_gets_its_sequel` also loses the gateway.

## A pending revision outlived its premises

An independent test of credit at ec4cb399 found two cases. A volume went from 3 copies to 2 and back during a revision, and the last command was confirmed. The revision for two copies was recorded afterwards, so an outage's writes had two.
And a drain ended although an offered edition had a group on its node. Both checks looked only at the recorded edition. They now also look at those that are still to come, so the command or the drain waits for the next revision.
The test of the first is `a_third_copy_is_not_confirmed_while_a_revision_for_two_is_pending`. The second has only its script.

The same test found that [a new policy disconnected a guest](new-policy-disconnects.md), and that [a raised failure domain came too late](credit-in-one-rack.md#the-seconds-before-the-credit-is-replaced).

## No group could be used halfway from three copies to two

That test found this too. The edition in the middle still called the volume `widened`, but shared only groups of two nodes with the last edition. It now has only the volumes that are widened at both ends.
The test is `nothing_stops_or_is_lost_while_a_credit_gives_a_third_copy_up`, which failed before.
