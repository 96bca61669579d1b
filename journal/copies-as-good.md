# A copy that is as good as its original
<!-- Volumes: what a copy may build on, when a moving volume is given up, and what goes with it -->

Independent tests of 7384e329 found no fault in the protocol of [moves](moves.md). They found it in what a copy assumes of the snapshot that it begins with, and in what stayed behind.
A clone [had too few copies](bugs/moved-clone-had-too-few-copies.md), and another [got its template's lost blocks](bugs/move-built-on-lost-blocks.md). Both moves reported success, and deleted the original.

## A base with lost blocks

| Option | For | Against |
|---|---|---|
| Fetch only the lost ranges | It costs least | A survey names only the first 16 ranges, and none if a page of the map is lost |
| Keep the base, and compare everything | It takes little room | It reads as much as a whole copy. The mover asks the damaged volume what it stores, and that fails with a lost page. The result still refers to harmed extents |
| **Begin empty** | One line, in the one place where copies begin. The result refers to nothing that is harmed | The volume takes its room twice until the damaged snapshot goes |

Only the last was built. The others were judged by reading.

The leader cannot read a map, so its answer has three values. A snapshot is whole if no extent that it may refer to is harmed, or if its survey covers every harm and finds no lost byte.
It is unknown while too many of its nodes are away, or the survey has not answered. A survey that gives no answer in 30 s counts as a loss, and so do nodes that count as lost.

At first a survey could also clear a snapshot of an extent whose nodes were gone for good. Seed 83000021 of `--mixed` then failed a sound volume's move, since the new copy had not been surveyed yet.
Such an extent is never repaired either, so the move could only have waited for ever. A snapshot that may refer to one now counts as damaged.

The first plan was to refuse a copy onto an unknown base. That would have failed a mirror's round, and the promotion that waits for it, whenever two nodes were away for a moment.
So a copy uses such a base, and whoever relies on the copy asks about the copy. A move waits before it chooses a template, since it could otherwise only fail at its end.

## When the original goes

The copy is checked when it is finished, at every look of the directory until the departure, and once more in the step that arrives. The first two want it whole, converted and repaired.
The last wants it only whole. A move cannot be called off after the departure, and a repair may take ten minutes to begin. A node that fails then is a fault of a volume that had its full redundancy.

A whole copy does not go back to an earlier stage when it is degraded, since the other cell may have departed meanwhile and would be put in doubt. It only reports the trouble, and the directory holds the departure back.

## What goes along

The manifest is fixed when the last snapshot has been taken. But a snapshot's reader can come and vanish during the copy, and the clock goes on.
So the directory fetches a **handover** after the departure, and passes it to the step that arrives. Nobody stores it, and all that comes of it are records of version 11. So it works before an upgrade is finished.
The other way was to fail a move whose uses had changed since its manifest. A backup program that dies now and then could have kept a volume from moving for good.

A volume's **identity** is its first lasting identifier, which its list of former ones had already. So it needed no field, and volumes that have moved under 0.4.0 have one too.
The old copy gets another, since it may be undeleted beside the volume. A clone keeps the identity of its source and of the snapshot.

## Records that do not agree

`shipping/checks.rs` has the rules that the leader's look-ups rely on. A new leader ends each job whose record breaks one, and releases holds that no job has. It deletes nothing for that.
To add the rules to `Records::check` would have kept every controller from leading over one broken shipment. A build with debug assertions checks the same rules after each step that changes such a record.

The fuzzers have no gateway, so none could bring a move to its later stages. `weir-sim sweep --nonsense` therefore sends the calls, in any order and partly damaged, to cells with real movers. It is not guided by coverage.
`weir-sim sweep --mixed` checks the copies of every extent after each of twenty commands and losses.

## What was run

The first 121 seeds of `--mixed`, from 83000000 on, had two failures. One is the move above. In seed 83000094 a standby showed its lag although its state had lost blocks, in a build whose mirrors did not yet ask about their states.
With both changes, 330 seeds from the same number on were clean. The aim had been 2,000. Of `--nonsense`, 80 seeds were clean.

With the fixes switched off together in one build, 18 of the 19 new scenarios failed. The other is that of the template's name, whose fix had been left on.
