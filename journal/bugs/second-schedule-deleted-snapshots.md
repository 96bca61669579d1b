# A second schedule deleted the first one's snapshots (F8)

**How it showed.** An independent test at 7384e329 added a weekly schedule without `--name`. It replaced the frequent one, and deleted two of its three snapshots without a word.

**The cause.** Setting a schedule replaced any of that name, and a lower `--keep` applied at once. Schedules of backups did the same.

**The fix.** The controller refuses a plan that costs something with `not_confirmed`, and says how many it would delete (`Plan::loss_if_changed_to`). The command asks, and repeats the call with its consent. The API has `may_delete`.
A plan costs what exceeds a lower `--keep`. One with a shorter interval that also reaches less far back costs all the rest, since it pushes them out sooner. The command also says when it has replaced a schedule of snapshots.

**Options.** The command could have counted by itself, but then the API and older commands would have had no guard. Asking at every lower `--keep` would have stopped platforms where nothing is deleted now.

**Cost.** A script that lowers `--keep` needs `--yes`.

**Test.** `a_plan_that_would_delete_snapshots_or_backups_says_how_many_and_needs_consent`, which fails without the check.

The same test of backups noticed that `weir backup unschedule` succeeded at a target without a schedule. It now fails, as `weir snapshot unschedule` does. The API's deletion may still be repeated.
