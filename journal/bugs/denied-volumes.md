# With several cells, a volume that exists was denied (M16)

**How it showed.** An independent review found four ways. A gateway that started while the directory had its cells in the wrong order denied volumes until it was restarted. One that was
running when a cell was added could not find that cell without the directory. A directory that had lost its store denied the volumes of a cell that was down, which
[is mended](old-directory-store.md). And a volume stayed hidden if the directory died during a deletion that it had not decided.

**Cause.** A gateway asked for the list of cells once, and took a cell's place in it for its number. Only the directory took off a deletion's mark, and a marked volume was denied.

**Fix.**

- A gateway takes no lease from a cell that has another number, and believes a cell's denial only once it has one. It asks for the list every 10 s, and every second while a cell
  that it has joined has yet to confirm its number. It ignores a list that contradicts such a confirmation.
- A client waits for a marked volume. After two minutes without its directory, a cell takes the marks off. It also changes those volumes' request numbers, so a deletion that
  had been recorded finds other volumes there, and is given up.

**Tests.** In [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs), those that begin with `a_gateway`, `a_volume_whose_deletion_has_failed` and `a_client_waits_for_a_volume_that_is_marked`.

**Cost.** Each gateway keeps a connection to the directory. A deletion in several cells may stay half done if the directory is down for two minutes. Marks lapse only at version 9, since a
directory of 0.1.0 would delete the volume all the same.

**An independent review** read the fix for a change of addresses during a renewal or a lookup, and for a mark that lapses before or after its deletion is recorded, and found nothing.
