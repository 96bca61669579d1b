# The CSI driver deleted snapshots that were not its own

**How it showed.** An independent test of clients at 7384e329 took the snapshot `pvc-1@cloning-base`, and deleted the claim. The CSI driver destroyed the snapshot, which cannot be brought back.

**The cause.** The driver took any name that began with `cloning-` or `csi-probe-` for a passing snapshot's. Weir's own rule is narrower.

**Elsewhere.** The driver gave `with_snapshots`, which takes everybody's, when it deleted the clone that keeps one of its snapshots.

**The fix.** The API says of each snapshot whether it is `passing`. The driver asks for a plain deletion first, so that Weir refuses a volume that is in use.
If the answer is that there are snapshots, and all of them are its own, it deletes those by their identifiers and asks again. Otherwise it deletes nothing.
Its own are the passing ones, `csi-probe-` with a UUID of version 8, and `kept` on a keeper.

**Other options.** A list, and then `with_snapshots`, would be one step, but would take a snapshot that came between the two. A record of each snapshot's maker would be better proof than a name, but no snapshot from before has one.

**An attempt that was undone.** Commit 754e8cfa gave Cinder and Proxmox the same rule. But their guides say that a disk's snapshots go with it, and deployments rely on that. With the rule, a user could not delete any disk that an operator backs up
or snapshots on a schedule, and Proxmox would have left such disks behind a destroyed VM. The tester's script for [Cinder's uploads](cinder-upload-keeps-its-volume.md) failed too, since Cinder's driver took a snapshot of its own for an operator's. A hold is what keeps a snapshot there.

**What is left.** An operator's snapshot that imitates one of the CSI driver's names in full is taken for the driver's.

**What it cost.** The deletion of a claim that has such steps takes one more request.

**The test** is `only_the_driver_s_own_snapshots_go_with_a_volume_or_a_snapshot` in `real::csi::controller`.
