# Two commands at once ended as neither order would

The simulator found these when it first gave each pair of 15 commands to one volume at once.

- A deletion `with_snapshots` was refused because of a snapshot. The command had seen none, and had sent the plain call. It now goes on with the other.
- An attach was carried out, and answered that there was no such volume and that nothing had changed. A rename had come before its last look. It now says that something may have changed.
- A clone was made, and refused as `name_taken` before it had been grown. Its source had been purged, after which it shows no origin. A new clone is no longer compared with the request. A repeat is still refused then.
- A clone left its passing snapshot if its source was renamed. [The controller deletes that](snapshot-of-an-unfinished-clone.md).

**Cost.** None.

**Test.** `commands::interruptions::two_commands_at_once_end_as_they_would_in_one_order_or_the_other`. The test before it interrupts each command at each of its calls, and found nothing.
