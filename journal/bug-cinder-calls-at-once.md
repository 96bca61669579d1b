# Calls at once for a multi-attach volume ended the wrong attachment, or none

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. One guest was detached while another on its host was attached, and in 15 of 40 rounds the newcomer got an attachment that had ended. Two detaches at once left the host attached, and a revert then failed.

**Cause.** The driver counted the records that had the host's connector, in a list from before the call. Cinder saves a connector only after the driver has attached, and drops a record only after it has detached.

**Fix.** An attach always raises the revision. A detach reads the revision, then the records from Cinder's database, and names that revision. It keeps the attachment while another guest has a record that is only reserved.
A guest's own reservation does not count, since Nova makes one whenever it shelves or evacuates a guest, and the old host must then be fenced.

What a detach has kept, or a failed attach may have left, is looked at again with each report of free space. It is ended once no record can need it, unless it has a client. A revert, a rebuild from an image and a transfer now end leftovers as a deletion does.

**Options that were rejected.** A lock in the driver does not cover the records, which change outside it. An attachment for each guest would give a host two subsystems with one namespace UUID, and Cinder does not say which record a call is for.
Ending a kept attachment even if it has a client would take the disk of a guest whose state has been reset.

**What remains.** After two detaches at once the host keeps its right to write until the next report, by default a minute. It keeps it for longer if it stays connected, if another guest's reservation stays, or if the service restarts.

**Tests.** `test_a_guest_that_arrives_at_any_point_*` and `test_what_two_detaches_leave_*` in `drivers/cinder/tests/test_races.py` cover it.
