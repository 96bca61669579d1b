# A backup from before the upgrade was believed while the copies could not be read

An independent test of the operator's tools at 4c34823a found this. For two seconds a new controller could not call the nodes, or lacked the secret of their copies. It validated the restored store of version 9 by its witnesses. At its next start the copies replaced that store, every node objected, and whatever had been written meanwhile was lost.

**Cause.** A failed call counted as having asked, and a label that could not be verified as no label.

**Fix.** A node whose disks have version 10 is no witness until it has shown its copy or said that it has none. Once any such node has called, a store of version 9 waits for all its nodes, since it cannot know the recorders. `recover --without` gives nodes up, but not while another running node hides its copy. Whichever way the store is then validated, it records that it supersedes the copies. Status no longer advises dismissing a node whose copy only lacks a secret. A gateway without a session objects as `unknown-gateway`, which can be typed.

**Rejected.** Barring only the silent witnesses does not suffice in a large cell, where the others may be enough and have no copies.

**Cost.** Without a copy, such a restore needs the operator's word for every absent node.

**Tests.** `a_backup_from_before_the_upgrade_waits_for_the_copies_until_they_are_shown_or_given_up` in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs).
