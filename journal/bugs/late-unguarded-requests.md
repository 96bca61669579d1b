# A late request without guards undid later ones

This was a known limit at 4c34823a. A caller that gave no `?id=` or revision gave up on a paused API server, and went on through another. The first server then carried its request out, and deleted a newer volume of that name.
A command's call could be held up on its way to the controller in the same way. It put back an old setting, made a deleted volume or snapshot again, or deleted by force a volume that had been attached since.

**Cause.** Nothing tied a change to a moment at which its caller still wanted it.

**The first fix** had the API server look once for a hang-up, and had each change of a setting name a revision. It missed all that was held up behind the server and had no revision to name, such as a creation.

**The fix** is in `commands/turns`. A leader answers the first try of every change with a stamp. The sender checks that its caller is still there, and sends the change again with the stamp.
The leader acts only if no command about the same names has begun since, and otherwise gives a new stamp. A caller gives up after the last stamp, and its next command begins after that, so that command voids the stamp.

- A command that finds nothing to do must void stamps too, and so must one that a cell decides while the late one goes to the directory. So the lookups of a changing command count, at both.
- A change that waits, for a poll of clients or for another cell, checks again as it acts.
- A stamp lasts for 5 s, and only in its term. So nothing is stored, and freed names need no record.
- A hang-up can be lost, so the API server cannot speak for its caller. In 0.3.1 it sent no change after 18 s. Now the caller brings [a tag of its own](../preconditions.md).

| Option | Verdict |
|---|---|
| A deadline alone | A caller that gives up sooner is unprotected until it has passed |
| Every read voids stamps | A monitor that polls a volume could keep its deletion from ever landing |
| Every try voids stamps | Two deletions that each wait for a poll would void each other for ever. Only the first try does |
| One book of names for all callers | A tenant's admin could keep an operator's change from landing. Callers with a narrow scope void only their own stamps |
| A new call that wraps the change | An older leader would refuse every command. It ignores a payload, and acts as it always has |
| Refusing a request if its volume has changed since the connection's last answer | Every client with a pool of connections would get refusals, and so would every request that waits through a failover |

**Cost.** Each change takes one more round trip, without a commit. A clone whose caller hangs up may keep the size of its source until the repeat.
A client that closes its sending direction before the answer can be refused.

**What we took for impossible.** If a request arrives and its hang-up does not, the server sees exactly what it sees of a caller that is waiting. We concluded that only the age can tell them apart, and left requests
that were given up within 18 s unprotected. That holds only if a request stands alone. It need not: it can name an earlier answer.

**Tests.** `commands::interruptions::no_command_that_has_been_given_up_lands_after_later_ones` and the tests beside it, in the simulator. With real processes, the two of a caller that hangs up in `real::api::late_requests`,
and the Cinder driver's `test_a_late_request_does_not_create_a_deleted_volume_again`.

## A deletion that the cell had not heard of

An independent test of these fixes at d604642b cut the directory off from a cell, gave up on a forced deletion, and attached the volume. The guest wrote, and lost its disk when the link returned. Release 0.3.0 does the same.
The directory records such a deletion without the cell, and the cell alone decides an attach. So an attach now asks the directory first, after the lookup that voids any deletion which is not recorded yet. It costs one round trip.
To refuse a forced deletion while its cell is down was rejected, since the manual offers that, and the link could still die just after the cell's answer. The test is `no_attach_is_confirmed_while_a_forced_deletion_has_yet_to_reach_the_cell`.

That left the repeat of an attach that exists, growths and changes of settings. All now pass through `describe_to_change`, and the test is `no_setting_and_no_repeated_attach_is_confirmed_while_a_deletion_is_on_its_way`. A detach is not refused, so that a host can still be fenced.
