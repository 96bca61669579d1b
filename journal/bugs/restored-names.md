# A restored cell brings back old names (M7)

**How it showed.** An independent review restored one cell after a name had been deleted there and used again in another. While the directory was away for a moment, a
gateway found the old volume, and went on serving it. And after a restore that undid a rename, `weir volume create` reported the old volume as the new one.

**Cause.** The directory noticed a restore only at its next volume list, up to 300 s later, and only logged a name that two cells had. A gateway trusts any cell that has the
name. And the directory took a name in a list for proof that its own creation had been carried out.

**Fix.** The cell stops answering, so that no gateway has to choose.

- A restore marks the cell, which then answers no lookup. The directory [calls every second](old-directory-store.md), and lifts the mark once it has heard every cell.
  It renames the restored volumes whose names another cell has.
- If two cells that were not restored have a name, both record that and answer no lookup for it, until an operator has renamed or deleted one volume. Status says so.
- A creation, clone, rename or undeletion succeeds only if the cell lists the name with that call's request number.

**Tests.** In [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs), those that begin with `a_restored_cell`,
`a_volume_that_is_created_after_a_restore_is_a_new_one` and `neither_of_two_volumes_that_share_a_name_is_served_until_one_has_been_renamed`.

**Cost.** A restored cell serves nothing while the directory is down, or has yet to hear some cell in its term. Version 9 adds a field to the cell's record, to the volume list
and to the directory's changes.

**An independent review** read the fix for a restore that drops what is pending, and found none: a restored cell remembers an earlier version of the directory's store,
which that follows. It showed that a cell served a shared name until the directory had told it, and for good at version 8.

**The rest.** No order of telling two cells closes that gap, so the burden of proof is turned round. A cell's answer to a lookup now says whether a directory that had heard every
cell has checked its names. If not, the gateway asks all other cells itself, which needs no new format. For a silent cell it takes the word of a directory that has heard them all.
So a client only ever gets a volume that was alone with its name, and nobody need be disconnected when a rival turns up.
The tests are `neither_of_two_volumes_that_share_a_name_is_served_once_one_cell_says_so` and `..._before_a_directory_has_checked_them`.

Until `weir upgrade finish`, each connection costs a call to every cell, and waits if another cell is down and the directory is down too or has restarted since. A client that
waits for a shared name then shows only in the gateway's log. Without the directory, a cell that hangs delays the first connection to a name by a second for each of its controllers.
The directory lists no names until it has heard every cell, since after the loss of its store that list was short.

A second independent review started a directory on an empty store and left a cell out. It cleared a restored cell, which then served the older of two volumes of one name. A cell now records among how many cells its
names were compared, and a directory with fewer does not use it: `a_directory_that_is_told_of_too_few_cells_gives_no_name_and_clears_no_restored_cell`. So emptying the directory's store no longer takes a cell out of a cluster.
