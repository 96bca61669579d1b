# Open bugs that independent tests found at 4c34823a

[The known issues](../docs/reference/known-issues.md) list every kind that is open. These are the newest. Each repeated on real processes, and passed without its trigger. None has a fix or a test of the project yet.

| Found by a test of | The scene | The cause |
|---|---|---|
| Caps | Lowering a cap from 50 op/s to 40 let 2,484 reads through in 2 s | A change refills the burst, in the gateway's `ownership/limits.rs` |

One lead ran once, with no control. Three of five nodes were accepted for maintenance and stopped, and after a gateway's restart nothing was served. `can_do_without` ignores recorders.

## Attempts that were not kept

- **A takeover that decides again.** A watcher beside the replay called `end_extent` again for each end that some copy lacked, and began afresh if it came out shorter. A damaged, unacknowledged slot was cut once silent nodes were lost.
  Its test could not set its scene, since the read was answered before the holder died, and the changed model was not run. A change to where logs are cut needs both, so it was left out.
- **One gate for commands' answers.** `Commands::answer_query` would wait for `Leader::saved`, so that refusals and lists show only saved state. Status, forced commands, dismissals, disks' commands and the directory's watch would be exempt. It was drafted and never run.
  For reused identifiers, a recovery must skip `next_volume`, and lookups must hide unsaved ones, since a store that goes back only to what was saved has no recovery.
- **Credit in one rack.** `end_outdated_credits` needs one more reason, a group with two nodes in one domain. That too was drafted and never run.
