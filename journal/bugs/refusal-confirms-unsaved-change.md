# Refusals and lists confirmed changes that a recovery undid

Independent tests of the API and of known limits found this at 4c34823a. The controller lost its way to the nodes, and a request got no answer. Its repeat got 200 or 204, and a recovery then undid the change.
`node forget` also exited with 0 after it had been told that its change was not saved.

## The cause

Only a command that succeeded waited for the recorders. The API takes "the name is taken" and "there is no such volume" for proof that an earlier try has worked, in five places.

## The fix

`Commands::answer_query`, which every answer to an operator or the directory passes, now waits until all earlier changes are saved. What may run ahead says so with `answer_ahead`,
and [the design](../../docs/design/recorders.md#running-ahead) lists those calls with their reasons. `node forget` and `node rejoin` fail with `unconfirmed`.

The tests are in `scenarios::metadata::unsaved_commands`. Both failed without the fix. One scene of `unsaved_answers` had waited for a list of clients while nothing could be saved, and now only sends that call.

An independent test of this fix found that a repeated `node forget` still answered `no_such_node` from unsaved state. The first try had the controller hold that refusal back, but its test showed that the controller never gives it.
The command takes it from status, and now denies no node while status warns of unsaved changes.

## What it cost

While too few recorders are up, lists give an error after 15 s, with the reason from status. Before, they answered after 1 s. In a healthy cell nothing changes, since answers already waited for a save that had not stalled.

## What was rejected

- The finder suggested one more call in the API, before it says that work is done already. The sixth such place would have lacked it, and so would any program that reads a list.
- Waiting only for the last command's ticket would keep lists working for longer. But snapshots, migrations and deletions end in later steps, and a new term knows no tickets.
