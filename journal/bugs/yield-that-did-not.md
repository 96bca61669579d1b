# One huge discard stopped every volume of its thread (G1)

**Found by** an independent test of the protocols at 4c34823a. One NVMe command with 256 large ranges of holes stopped another volume for 21 to 27 s.

**The cause.** A long trim yields after each GiB. But `yield_now` was ready at its second poll, and `while_waiting` polls its future twice without returning to the executor.
Any caller that first tries a future and then waits for it had the same effect, on `caught_up` too.

**The fix.** The platform counts how often its executor has taken up a task, and a yield stays pending until that number has changed. So no way of polling can defeat it.

| Option | Outcome |
|---|---|
| Poll only once in `while_waiting` | Rejected. It mends one caller, and `now_or_never` and `poll_immediate` are used elsewhere |
| Give each yield a waker with a flag of its own | Rejected. It allocates where replies are sent, and the simulator wakes at once, so it would still not have shown the bug |

**The test** is `a_long_trim_of_holes_lets_other_tasks_run_after_each_gibibyte`. Without the fix, 3 GiB took as many steps as one.

**The cost** is one addition for each poll of a task. The discard itself takes as long as before.
