# One table of a volume's states and the actions on it
<!-- Control and operation: how seven partial checks became one table, and what writing it showed -->

## The problem

A review at 7384e329 counted seven checks such as "is open" and "is staying". Each covered some of a volume's states, and each command picked its own. Nobody could see which pairs had been forgotten.

## The options

- **One enum for a volume's state** would be the clearest. But a volume is in several at once, such as closed, held and being deleted, and they are stored in fields that cannot be removed.
- **A check in the server, before each call,** would need no line in any command. But most commands wait before they act, and the leader acts by itself too, so the check must be in the step that changes.
- **A function from an action and a state to yes or no,** with the states read from the record, was chosen. It is `decisions/ownership/actions.rs`, and has the words of each refusal too.

Mirrors and backup schedules are not in a volume's record. So the state machine adds those two states before it asks the same table.

## What changed

The table began as a copy of what the commands did. Writing it out showed three gaps: a volume that was being deleted could get a mirror, the unfinished copy of a moving volume could be cloned, and a rename looked at neither mirrors nor backup schedules.

One guess was wrong. The row for a caller's snapshot first had all of the row for any cut. That refused the repeats of a snapshot that had begun before a flattening, which an older test caught. Only the beginning of a snapshot asks about those states now.

A detach is not refused for a closed volume, since a platform detaches after a demotion and must not fail there. It leaves the mover's attachment alone, which nobody is shown.

The test is `each_command_is_refused_in_exactly_the_states_that_bar_it`. It gives the real command for 19 actions in 14 states, and asks the table itself for the six that only the leader takes.
