# A repeated command acted on a second volume (L10)

**How it showed.** An independent review found it at 6ad5a2e. The answer to `weir volume delete db` was lost. Somebody renamed another volume to `db`, and the command's repeat deleted that one too.
The same gap was open for as long as the prompt waited. `rename`, `grow`, `cap`, `policy`, `set-tenant`, `flatten`, `clone` and `snapshot create` had it too.

**The cause.** Those calls gave only names.

**The fix.** A command looks its volumes up once, before any prompt, and its call carries what it saw (`wire/seen`). Whoever decides the call refuses it,
in the same step, if a name has passed to another volume. A cell compares identifiers. The directory knows none, and must take a forced deletion while a cell
is down, so for a deletion or a rename it compares the number of the call that gave the name. A refused deletion counts as done if the identifiers are gone.
`undelete`, `purge`, `attach`, `detach`, `evict`, `snapshot delete` and `rollback` used identifiers already.

Until version 9 is switched on, no call can carry that. The command then looks the names up again before each try, which covers the prompt and a lost
answer, but not a name that changes hands while one call is under way.

**Tests.** `scenarios::repeated_commands`, with and without a directory, and `real::repeated_commands`, which loses the answer.

**Cost.** Nine calls have a new field, and `FindBearers` is new. Each of these commands asks for status and for its volumes first. With several cells, a
deletion or a rename waits up to 15 s for a cell that is down before it is recorded, and is refused if all cells are down or version 9 is not switched on.

A repeated `create`, `clone` or `undelete` whose result had been deleted meanwhile was carried out again, until [a later fix](late-repeat-brought-a-volume-back.md).

**An independent review** found that `delete` said "Deleted" of a volume that had been rolled back and renamed while its prompt waited. It now looks again after the
prompt, before its first try (`a_volume_that_is_rolled_back_and_renamed_while_the_prompt_waits_is_not_reported_as_deleted`). That also tells apart two volumes that
the directory has learnt from one cell. Mixing those two up remains possible while the call itself is being tried.

A rollback and a rename during the call's tries had the same effect, since a rollback gives a volume a new identifier. From version 9 its record and its report keep the first one, and the command looks for that
(`a_volume_that_is_rolled_back_and_renamed_while_the_call_is_on_its_way_is_not_reported_as_deleted`). The controller also took a volume that was rolled back during its poll of the gateways for deleted, and now refuses (`a_deletion_that_a_rollback_overtakes_is_not_reported_as_done`).
