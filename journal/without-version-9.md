# Deleting version 9, and how a new cell begins without witnesses
<!-- Control and operation: what went when cells of version 9 did, what had to stay, and a new cell's first recorders -->

Release 0.4.0 has version 11, so it runs only in cells of version 10 or 11. Its controller still had two ways to know that its store is current.
Cells of version 10 use [recorders](recorders.md). Those of version 9 used [witnesses](bugs/late-witnesses.md) and a [rollback quorum](rollback-quorum.md), and each rule about saving had a branch for both.

Deleting that took 2,565 lines out of the product and put 838 in, most of them moved. Checks of the version fell from about 70 to 5, apart from those of version 11.

## The first trap: a new cell also began on witnesses

A cell has no recorders until nodes have joined and taken copies. Witnesses covered that moment.

| Option | Verdict |
|---|---|
| Keep witnesses for the first second | It keeps 900 lines for a moment in which there is nothing to protect |
| Make the first node a recorder in the commit that registers it | A store that names a recorder without a copy is never validated again after a crash, since a blank recorder counts as silent |
| Refuse a store that has volumes and no roster | 0.3.x leaves one if its `weir upgrade finish` is cut short. An old store or a backup from that moment must also be able to lead, so that it can be recovered |
| **Save nothing without a roster, and validate such a store only by all the nodes that it names** | One rule covers the new cell, the interrupted finish and the old backup. It costs a wait for a node that dies in that second, which `weir node forget` ends |

The nodes that such a store names are its *founders*. Each must acknowledge the term from its own disks, show its copy or say that it has none, and promise the ballot.
The acknowledgement is for 0.3.x, which confirmed changes by witnesses until the first roster, so that only the version in a heartbeat tells of them.

The [model of the recorders](../crates/testing/model/src/recorders.rs) now also begins without a roster. It holds with an old disk, a blank disk, a replaced store and two live stores. Three planted flaws each break it:

| Flaw | What is lost |
|---|---|
| A change counts as saved without recorders | A store that goes back is validated without it |
| A majority of the founders is enough | One of them may be blank, and the other may have only its first copy |
| Founders are asked for no promise | The leaders of two stores both save. My first design had this flaw, because a rule over no panels is met at once |

The model's first recorders are all its nodes. A store that has never had a volume and names only nodes that were never recorders is not covered. It is like an erased one, and the controllers' memory exposes it.

**One exception remains.** A cell with no node at all answers its directory on the strength of its store. The directory gives out no name until it has heard every cell, and the way to replace a cell that is gone for good is
to start its controllers on an empty store. Two scenarios stuck when I let such a cell answer nothing. It can hold no volume, and an operator's command is still not confirmed there.

## The second trap: the readers of old data need old data

The refit and the readers of 0.2.0's slots stay for one more release. Their scenarios made such slots by running a cell at version 9.

| Option | Verdict |
|---|---|
| Rely on the stored cluster in `samples` | It has one shape and no faults, where the scenarios and the `--upgraded` seeds have thousands |
| Let tests run a cell at version 9 | Every check would have had to stay |
| **`Config::begins_with_old_data`** | The cell is at version 10, but tells gateways 9 until the finish. Only five checks read that: a summary's repeats, a bitmap's twin, the signing method, and two that hold refits back |

It is a setting that only tests use, and it goes with those readers.

The third trap is for whoever changes the format of slots. The new one cannot be written before the switch, so the finish must switch, rewrite, and only then record the oldest format that remains. Nothing records that yet.

## What 0.3.x may have left in progress

| Left over | What happens now |
|---|---|
| Version 10 without a roster | The rule above |
| A node that has been away since the switch has no list of disks | The check of its files stays, in `membership/hidden_files.rs`. Nothing adds to those notes any more |
| A node that 0.2.0 had in doubt | Nothing is needed. The finish requires every node to have registered with 0.3.x, which rewrote its record |
| The objection `volumes-in-doubt` | Nothing is needed. The switch removed it in the same commit |
| A history of terms that hid a restore from 0.2.0 | It is still read, and a test builds one by hand |
| The record `jury`, and a node's standing | They are read past |
| A controller of 0.3.x that begins a new cell | Nodes still answer `RecordMetadataVersion` |

## What the deletion showed

- **The controller's 313 unit tests had never had recorders.** Their rig did not answer a canvass, so all of them ran on witnesses, which no cell had used since 0.3.0. The rig's nodes now follow the production `Recorder` and `Holder`. 23 tests failed on that.
- **Most scenarios of restores skipped the recorders too.** They erased the roster from the backup, by a function that only tests called. They now do what `weir metadata recover --without` does.
- That exposed [a wrong answer of 0.3.x](bugs/restored-name-denied.md).
- The check that a leader stores nothing too new switched itself off as soon as a node had a copy, which was right only from 9 to 10. It now goes by the cell's version alone.

## Replaced tests

These tested only version 9, or a controller of 0.2.0, and have no successor:

- in the controller, all of `last_release.rs` but the check of formats, which is now in `upgrade.rs`, the test of `BackupFaith`, and the two about new members of the rollback quorum;
- `earlier_leader.rs` and the two tests in `disks.rs` of `admin`, `the_sentences_that_version_9_acts_on_get_their_codes`, and `no_twin_is_written_before_the_upgrade_is_finished`;
- the scenarios that credit, extended leases, odd sizes and the removal of the last named disk wait for version 10, that a restore finishes itself, and that a late caller stops no earlier release;
- `copies_that_were_given_up_never_pass_for_whole_in_an_empty_store`, whose scene needed a store that writes no copies. The exhaustive test of the verdict still covers outdated copies;
- the half at version 9 of each scenario that ran in both versions. The other half is unchanged.

| Was | Is | Why it is as strict |
|---|---|---|
| Six unit tests and one scenario on how many witnesses a grant or an extent waits for | The tests of `Roster`, the model, and the scenarios in `late_witnesses.rs` and `recovery.rs` | They tested the witnesses' arithmetic, such as a wait for each number of copies, which recorders do not have |
| Two scenarios of a store from before the recorders, and `a_heartbeat_from_before_the_term_does_not_count_...` | `first_recorders.rs`, and the last three tests in `beginnings.rs` | They add a blackout and a rollback at each 15 ms of a new cell's life |
| The grace period by a third of the domains | The same test, by the table of the recorders' page | It still demands 0.1 s or a whole lease |
| Four unit tests of blackouts, empty nodes and maintenance | The same, with the numbers of nodes and the pauses that recorders need | Each asserts the same wait and the same way out |
| A node that returns ends its degraded data within 1 s, in two tests | Within 7 s | The product has always counted it as degraded until it records again |
| A piece just above the next identifier is kept | One beyond the range of unsaved pieces is kept | With recorders the first is garbage once all nodes have accepted the term, as the recorders' page says |
| Two scenarios of what status advises | The same, with four or five of seven recorders away | With fewer away the store is now recovered, and there is nothing to advise |
| `histories.rs` restored at version 9 | It restores at version 10, with the copies given up | The assertions are the same, or expect the newer bytes where the backup is now brought up to date |
| A rotten last commit without a twin, at version 9 | A last commit that is too large for a twin | The same nine sectors, and the same answer |
