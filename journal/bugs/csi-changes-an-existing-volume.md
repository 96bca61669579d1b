# CreateVolume changed a volume that it should have refused

**How it showed.** An independent test against the specification at 7384e329 repeated CreateVolume with other caps, another size or fewer copies. If the volume had never been attached, the answer was OK, and the volume was changed.

**The cause.** A creation takes several requests. The driver took any volume that had never been attached for one whose creation was interrupted.

**The fix.** A creation's last request is a detach that finds nothing, which raises the revision of the attachments. A volume with such a revision is finished, and is only compared.

**Other options.** One request with all settings would leave no unfinished volume at all. But a clone's policy, its size and the caps are separate steps of the controller, and the directory's calls would have had to change too.

**What is left.** A volume that an operator or the driver of 0.4.0 has made, and that has never been attached, still counts as unfinished. Kubernetes uses no name twice.

**What it cost.** One more request for each volume.

**The test.** `a_volume_that_has_been_made_is_not_changed_by_another_call_with_its_name` in `real::csi::controller`.
