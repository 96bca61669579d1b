# Calls at once for a multi-attach volume ended the wrong attachment, or none

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. One guest was detached while another on its host was attached, and in 15 of 40 rounds the newcomer got an attachment that had ended. Two detaches at once left the host attached, and a revert then failed.

**Cause.** The driver counted the records that had the host's connector, in a list from before the call. Cinder saves a connector only after the driver has attached, and drops a record only after it has detached.

**Fix.** An attach always raises the revision. A detach reads the revision, then the records from Cinder's database, and names that revision. It keeps the attachment while another guest has a record that is only reserved.
A guest's own reservation does not count, since Nova makes one whenever it shelves or evacuates a guest, and the old host must then be fenced.

What a detach has kept, or a failed attach may have left, is looked at again with each report of free space. It is ended once no record can need it, unless it has a client. A revert, a rebuild from an image and a transfer now end leftovers as a deletion does.

**Options that were rejected.** A lock in the driver does not cover the records, which change outside it. An attachment for each guest would give a host two subsystems with one namespace UUID, and Cinder does not say which record a call is for.
Ending a kept attachment even if it has a client would take the disk of a guest whose state has been reset.

**A second fix.** The host kept its right to write until the next report, by default a minute, and for good if it stayed connected. A detach that keeps the attachment now watches the records for 25 s, first after 50 ms. If the service has seen as many detaches as the host had records, it ends the attachment even if that has a client.

**A third fix.** The host could still write until the next look, and for good if the detaches went to different services. That was thought to be beyond any driver, since the second guest's detach seemed to have the same arguments as a repeat of the first one's.
But Cinder 29's `_connection_create` saves the connector after the driver has seen it, and `_connection_terminate` passes the saved one. So an attach now tags the connector. A detach finds its record by the tag, notes there that the guest has left, and then reads the others.
Each writes before it reads, so one of two sees both notes. A detach that fails takes its note back.

That costs a detach one write to Cinder's database. Records from before this fix have no tag, and Cinder's older calls save no connector, so those still rely on the watch.

**Tests.** `test_a_guest_that_arrives_at_any_point_*` and `test_what_two_detaches_leave_*` in `drivers/cinder/tests/test_races.py` cover it, with `test_a_host_that_stays_connected_*`. `test_a_host_is_fenced_before_*` is that of the third fix.

**The watch took a running guest's disk,** as an independent test of the drivers at 25b7263e showed. One guest left a host while another's record was still reserved, and an operator reset the volume's state within 25 s.
The watch had not counted the arriving guest, and took all for detached. It now counts every record that may need the host. The test is `test_a_guest_that_arrived_during_another_s_detach_keeps_its_disk_when_its_record_is_reset`.

**A service that was killed during a detach left its note behind,** as a review at d604642b pointed out. If Nova then gave that guest its disk again from the saved connection, a neighbour's detach took it. The note is now written only after Weir has answered the first look, which may take long.
After that, a detach that keeps the attachment waits only for Cinder's database. A kill in that moment leaves the same records as one just after the driver has returned, and so does a detach that has worked and whose record is about to go. The neighbour's detach must fence the host in that last case.
The test is `test_a_guest_whose_service_dies_while_its_detach_waits_for_weir_keeps_its_disk`.

**A note is no longer believed by itself.** The three cases differ in what comes next, since Cinder drops the record of a detach that has worked. So a detach that finds only such notes waits for their records to go, and then fences the host.
If one stays, it keeps the attachment. Two that wait for each other give up in the order of their records, 3 s apart, so the later one still fences.

That costs such a detach 3 s for each turn, and 24 s at most. If Cinder takes longer to drop a record, the host is left to the watch. The test is `test_a_guest_whose_service_dies_as_its_detach_ends_keeps_its_disk_when_its_neighbour_leaves`.
