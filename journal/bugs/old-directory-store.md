# A directory with an old store, or with two (M4)

**How it showed.** An independent review put back a copy of the directory's store from a moment when a deletion was pending. The directory deleted the attached volume that
had the name by then. With another copy it gave a name to a second volume while the first one's cell was down. And the units gave directory processes in different cells
different stores, so that one command made two volumes.

**Cause.** No cell learned which store its directory had, or how new it was. A pending deletion named its volume only by name. And a store's record that a cell had once been
listed counted as knowing that cell's names.

**Fix.**

- Each term hears from every cell before it gives out or denies a name. This needs no new format.
- A cell records the directory's metadata version with each volume list. A directory that finds itself behind gives up what it has pending there, and hears every cell again.
  The cell replaces its record only when the directory quotes it, so a lost answer cannot erase the evidence.
- A volume list gives each name's request number, and what is pending acts only on the volume that has the recorded one. The volume's own identifier would not do, since a
  rollback to a snapshot changes it without the directory. So a rollback now keeps the number.
- A cell refuses another store while its directory calls, which that does every second. Names stay unique without this wait, which only stops two from taking turns.
- The unit has a `DIRECTORY_STORE`, without which no bundle is made.

**Tests.** In [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs), those that begin with `a_directory_that_has_gone_back_in_time`, and
`directories_with_different_stores_give_no_name_out_twice`.

**Cost.** If the directory restarts or fails over while a cell is down, no name is given and none of that cell's volumes is deleted until the cell is back, and a client that asks
for an unknown name waits. With three cells or more, the others now [vouch for the store](silent-cell.md). A directory that has lost its store waits 4 s. Each cell gets one small
call a second. Version 9 adds that call, and fields to the volume list and to the records of cells and volumes.

**An independent review** read the fix for failovers, restores, endless lists and records of version 8, and found two wrong answers, which are fixed.

- A rollback at version 8 changes a volume's request number. So the first list at version 9 gave up that volume's deletion, and the command reported success.
  It now fails, and succeeds when it is given again: `a_deletion_of_a_volume_that_was_rolled_back_at_version_8_succeeds_only_if_it_is_carried_out`.
- A directory that had lost its store still told a command that a volume in a cell that was down did not exist. It now says which cell it has yet to hear:
  `a_directory_that_has_lost_its_store_does_not_deny_the_volumes_of_a_cell_that_is_down`.

**At version 8** a cell can record nothing, so an old store still carried out an old deletion, and a second store was obeyed. The cell's permit stands in for the record, since it
rises whenever anybody lists the cell.

- A request that has outlived its command, or that an earlier term recorded, is given up unless this term has seen every permit since. The deletion that `fall_behind` gives up
  goes the same way, and no longer blames a snapshot.
- While any cell has version 8, the directory lists all other cells between taking a permit and giving a name with it. Of two directories, one sees the other's name or has voided its permit.

The tests are those that end in `at_version_8`. Until `weir upgrade finish`, no name is given while any cell is down, and a failover of the directory may leave a command for several
cells half done, which the command reports. A directory process of 0.1.0 has neither check.

A second independent review created, renamed, deleted and opened volumes at once with real processes, in four mixes of 0.1.0 and this release, and found nothing.
