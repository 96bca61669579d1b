# A seal was lost with the store, and cleaned blocks with it

## How it showed

In two of 4,200 seeds at 9ec143b3, 83240381 with `--snapshots` and 83320239 with `--signed-late`, a gateway closed a volume because "an extent is in use below a snapshot's cut".
We suspected openings that credit had given up, and logs that had moved, since all nodes had just been suspect. Both guesses were wrong. What the runs shared was a recovery of the store from the recorders, a second or so earlier.

## The cause

A leader that [runs ahead](../../docs/design/recorders.md#running-ahead) answered `Seal` on the strength of its store alone, so that a takeover could go on to serve reads. A comment said that losing such a seal "is as if it was never sent".
That holds only if the owner dies too. A recovery keeps sessions and epochs, so the owner went on in the belief that the extent was sealed, while the recovered store had it open.
The one scenario about such seals ended in a blackout, which killed the owner.

| What was lost with the store | What followed |
|---|---|
| The seal of a log's extent | The next snapshot closed the volume, as in the two seeds. Until a takeover, the extent could not be closed for a repair |
| The seal of a cleaner's output | The next checkpoint deleted the victims. The next grant deleted the output, as it does any that is open. **Acknowledged blocks were lost,** and gave I/O errors |
| The seal of an extent that a checkpoint had found dead | Asked to close it, the owner would have sealed it at zero before that checkpoint was committed. We found this by reading, and did not reproduce it |
| The new layout from a repair | The recovered store gave out its version again, for other pieces, and the owner ignored that. Reads waited for good once the pieces that it knew were gone |

Each takes a quorum of recorders that is out of reach for over a second, a store that is lost before they have caught up, and a gateway that outlives both. No release has had recorders, so none has had the bug.
No seed had shown the loss of data. We found it by asking who else relies on a seal, and then arranged it.

## The options

| Option | Verdict |
|---|---|
| Every seal waits until it is saved | A cell of four could serve no reads after a takeover with two nodes dead. Writes that had been sent would wait there instead of failing |
| A recovery ends every session, or every ownership | It needs no new call. But clients are dropped, or every volume is taken over at once, and a commit could still slip in first |
| The owner seals again when the controller asks | It needs no new state. But the owner forgets an extent's length before the checkpoint is committed, and nobody would ask before the commit that deletes the victims |
| **The answer says whether the seal is saved. The owner repeats it until it is, and commits nothing before** | Built. Commits waited for the recorders anyway, so the cost is up to a second after those return. An ordinary seal is still one call |

`SealPromptly` is that call. The old `Seal` now waits until it is saved, for a gateway that has yet to learn that the upgrade has been finished.

For layouts, a recovery could have raised every extent's version, but that rewrites every record. Instead an owner whose read has failed takes the controller's description whatever its version,
if it asked after it last took in any layout.

## The tests

The three scenarios in [`unsaved_answers.rs`](../../crates/testing/sim/tests/scenarios/metadata/unsaved_answers.rs) arrange the first, second and last rows. With the fix switched off, they fail with the guard's message, an I/O error and a read that never ends.

## Its siblings

The nemesis now has the whole sequence as one variant of `LostStore`. With that made frequent and the fix switched off, 3 of 125 seeds failed, two of them with lost data. With the fix, 150 plain seeds passed, and 2 of 150 with snapshots did not.
We then went through everything else that such a leader shows to gateways.

| What was lost with the store | What followed | The fix |
|---|---|---|
| A release | The store sent readers to a gateway that no longer had the volume. Only a writer ended that, so a snapshot stayed unreadable. The two seeds ended so. We inferred their cause, and a scenario then showed it | Each term asks every owner to adopt its volume, until it has named it in a renewal or claimed it again. After an ordinary failover it has done so before it is asked |
| A writer's claim | **An older connection wrote after a newer one.** Once the leader took nearly all nodes for lost, it answered a claim unsaved, since the write would be refused anyway. But the permit outlived the store, and the nodes came back | Such a claim waits, or is answered with `Nowhere` when the write would have got ENOSPC |
| A snapshot's deletion | The owner kept the higher revision, by which it had inherited extents. Each checkpoint that deleted those was refused, so the volume closed again and again | A grant's record replaces the gateway's, unless another has come since the claim |
| Another command, such as a cap | The owner kept the change | A leader that hears of a higher revision from the owner raises its own above that |
| A grant | Its epoch was given out again. A late `Release` or `Seal` from the first holder would then have passed for the second's, where gateways have no credentials. We found this by reading | A volume's first grant in each term skips a random number of epochs, as sessions do |
| A whole term | Its number was used again, and so were its fencing tokens. An older connection could then have the higher one, and write after a newer. We found this by reading | A lookup says if its term has saved nothing. The gateway then relies on that term as on an unsaved grant, and a writer's claim waits for a renewal in the new term |
| A volume's growth | An NVMe host that was connected could write to the new size, which then vanished. We found this by reading | While nothing can be saved, renewals leave out the records of volumes whose change is not saved. That [did not outlast a failover](growth-shown-after-a-failover.md) at first |

**The first attempt failed.** A recovery marked every volume's record, and made its epoch and revision skip. Three of 150 seeds then failed. A store that goes back only to what was saved needs no recovery,
so nothing was marked. No term can tell that case from an ordinary failover, and so the fixes now hold in every term.

**Two more corrections.** `Nowhere` was first given as soon as writes were not admitted. Three seeds then had a trim refused in a mass failure, which trims wait out. It now comes when a trim would be refused.
And in one seed a detach was decided on attachments that were then lost. It found nothing to end and succeeded, and their repeated calls then brought them back. A change that names a later revision than the store has is now refused.

**The random skip made epochs fall.** After a loss the next epoch is lower than the lost one in half of all cases, where that had been rare. An independent review found that a gateway which had only forwarded
under the lost epoch then took the writer's for over, did not tell the owner of a new connection, and so let a late write land. We went through every comparison of epochs. Nodes make none.

| Where a gateway compares epochs | What it does now |
|---|---|
| Whether the owner need be told of a new connection | A later epoch counts only if the controller names it after the lookup. An earlier one is believed after two answers. The second got [its scenario](../tests-that-guard.md) later |
| Whether a silent owner has been replaced | Any other epoch counts |
| How far the owners' logs have come, for repeats of writes | That is forgotten when a lower epoch is named, and a new epoch's position replaces the old |
| Whether an epoch has been released | That is forgotten with the session |
| Its own lost grant | Nothing new, since its session ends |
| A write sequence above the owner's | Nothing new, since the write is refused as a conflict |
| A write sequence in an epoch that the owner has since skipped | The owner remembers what it skipped, and refuses that write too |

A release could not simply wait until it is saved, since its gateway claims the volume again only after the answer. Each row has a scenario, which fails with the fixes switched off.
The scenario about skipped epochs and a shared volume at first passed without its fix, because its attachment accepted late writes. It now has an ordinary one, and fails without the fix.

## What is left

If the owner dies as well, its successor finds the end of such an extent anew, as it does after any crash.

**Kept pieces.** In two seeds with the fault made frequent, nodes kept pieces that no record names. The second was the only failure among the last 833 such seeds, which ran on three builds.
A recovery [claims the next 2^43 piece identifiers](unsaved-pieces.md), and its term issues those beyond. If that term repairs something and saves nothing, a second recovery claims the same range, which ends below the new pieces.
A scenario now arranges this. It needs no second loss: in seed 84230073 with `--snapshots` at f59ae17f, a better copy turned up just after the recovered store had been validated, and the store was recovered again. We read that from its log, which does not name the pieces.
Seed 84390271 with `--snapshots` at b4296b2e had only one recovery. But earlier its store had gone back just to what was saved, which needs no recovery, so nothing claimed what the leader had issued since. That is the likely cause there, and a second scenario arranges it.

| Option | Verdict |
|---|---|
| Claim a wider range | The next term always begins beyond it |
| Let the term begin within the range | A store that went back unnoticed would delete the later state's pieces |
| Claim all that the replaced store has issued | It does nothing for an erased store, and a backup of the replaced store may need those pieces |
| Start no repair until the recovery is saved | It risks data to save a little room |
| Claim a second range once the recovery is saved | It misses the store that needs no recovery |
| **Any term gives such pieces up, once it is saved and every node has accepted it** | Built. See [why that is safe](unsaved-pieces.md#without-a-recovery) |

## Gateways that do not own the volume

Three gaps were found by reading, and scenarios then showed each. None gave wrong bytes or lost data.

| What the gateway kept | What followed | The scenario |
|---|---|---|
| A lost deletion, from a list of clients | It dropped the volume's clients, and each new try kept the route | `a_volume_whose_deletion_was_lost_is_served_to_a_client_that_keeps_trying` |
| The revision of two lost changes, of which the owner had not heard | It ignored the next growth, so an NVMe host kept the old size | `every_path_learns_of_a_growth_after_changes_that_were_lost_with_the_store` |
| A lost epoch | It did not catch up with a grant whose answer it had missed, and refused what was forwarded to it | `a_gateway_that_forwarded_under_a_lost_epoch_serves_a_volume_that_it_was_granted_unawares` |

**The cause** is that numbers were taken for the order of events. **The fix** goes by the gateway's own clock. A record that a leader has read after the gateway learnt its present one wins, whatever its revision.
That holds for a lookup or a grant that was asked for since. It holds for news if a renewal that was sent since has brought all earlier news. And a gateway that is still sent requests under one epoch a second after it has refused them asks the controller.

| Option | Against |
|---|---|
| Each term makes revisions jump | Users see revisions, and a lost term is used again. It would not undo a lost deletion either |
| The gateway looks the volume up when it is shown a lower revision | A lookup counts as a client, and so can refuse a deletion. The first client would still be dropped |
| A new call for the record | A controller of 0.3.0 ends the connection for it |

An NVMe host still missed a growth if the store was lost within a second of the changes, and the volume grew before that gateway had reached the next leader. A gateway [now takes a larger size from any record](growth-after-lost-changes.md).
