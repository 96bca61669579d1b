# Under a controller of 0.2.0, nobody checked for last copies

An independent test at 4c34823a gave this release's `weir disk remove` for a failed disk while another node was away, and the controller still had 0.2.0. It was accepted without `--lose-data`, in 2 of 2 runs.

The check is the controller's, and 0.2.0 has none. The command knew that, and only left the flag out.

**The first fix** looked at status, and let the command pass while every other node was up with all its disks. A reading of it found three gaps.
Status lags, so a node that had just failed looked whole. So did the very disk, if it had just failed. And a controller of 0.2.0 could take over after status had named a newer one.

**The fix.** Before the finish, a command goes to any leader only if it gives up nothing but a drained and empty disk, and overwrites nothing. Any other is sent as `CommandDiskIfHarmless`, which only a leader with the check knows.
Otherwise it is refused, unless it has `--lose-data`.

**Cost.** A failed disk cannot be replaced or taken back without that flag until the controllers are upgraded, which is the guide's first step. Before the finish, that also holds under 0.3.0, which has the check and lacks the call.

**Other commands.** Every place where a command falls back for an older leader was read. `node forget` has its check in 0.2.0. A rejoin waits until no extent names the emptied node, which stays true, since it gets no new piece.
The rest leave out a step that guards no data, such as the purge after a deletion, which the command then does itself.

The tests are in `admin/tests/earlier_leader.rs`.
