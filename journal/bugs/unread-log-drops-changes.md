# Changes were missing from the log, and nothing said so

An independent test of the known issues at 4c34823a found this.
The log's reader paused, and the controller was killed. Of 602 confirmed commands, 289 were logged, and a purge was not.

**Cause.** So that a stalled log holds up no guest, up to 4 MiB of lines wait in memory while their changes go ahead.

**Fix.** A change's line that is still waiting is also appended to a file in the state directory, before the change is made. The file is emptied when the log has caught up, and the next run logs what it finds there.
A log that is read costs nothing more. At first the file was not synced, so a power cut during a stall lost what the kernel had yet to write. A thread of its own now syncs it after each line.
The change does not wait for that, since the same thread renews leases. So a power cut can lose the lines of its last moment, as it can in a log that is read. The test is `every_line_is_synced_and_its_writer_does_not_wait_for_that`.

Refusing changes during a stall was rejected, since a stuck journal would then prevent a fence. Numbering the lines cannot show that the last ones are missing. Keeping them in the store would close the gap, and needs a new format.

**Test.** It is `real::surroundings::a_change_is_logged_even_if_its_controller_dies_while_nobody_reads_the_log`.
The script that showed the bug judges the log while the controller is still dead, so it still fails. Its copy starts the controller again first, and then demands every one of the changes, and not only the deletion.

## A log that gives errors

An independent test of the operator's tools at 1809a7e9 filled the log's file system for a moment, and 14 of 43 changes were logged. The writer ignored the error, and took the line for written.
It now tries again twice a second, so such a log is like one that has stalled, except that no role waits for it. The test is `a_change_is_logged_once_the_log_has_stopped_giving_errors`.

## A long stall

The file took only 4 MiB of lines, so a change that was made later in the same stall was lost, even if the process lived. Now changes for which the queue has no room wait only in the file, and the log gets them from there in parts of 1 MiB.
The file grows while its file system has 256 MiB free, since a store may lie beside it. The tests are `the_next_run_gets_a_change_that_was_made_late_in_a_long_stall` and `a_log_that_catches_up_gets_just_the_changes_for_which_the_queue_had_no_room`.
A real controller whose reader paused for 6 MiB of changes logged each of its 501 deletions once, and in order.

## What is open

The file's lines appear only when the process runs again, and never if its machine is gone. That is why the first script still fails, and it has no test here.
It would end if each line were saved in the store with its change, and removed once a log has taken it. That has not been tried.
