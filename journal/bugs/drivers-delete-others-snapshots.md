# The drivers deleted snapshots that were not theirs

**How it showed.** An independent test of clients at 7384e329 took the snapshot `pvc-1@cloning-base`, and deleted the claim. The CSI driver destroyed the snapshot, which cannot be brought back.

**The cause.** The driver took any name that began with `cloning-` or `csi-probe-` for a passing snapshot's. Weir's own rule is narrower.

**Elsewhere.** Three deletions gave `with_snapshots`, which takes everybody's: CSI's of the clone that keeps a snapshot, Cinder's of a volume, and Proxmox's of a disk. The guides stated the last two.

**The fix.** The API says of each snapshot whether it is `passing`, and whether it is `scheduled`. No driver gives `with_snapshots` any more. Each asks for a plain deletion first, so that Weir refuses a volume that is in use.
If the answer is that there are snapshots, and all of them are the driver's own, it deletes those by their identifiers and asks again. Otherwise it deletes nothing.

| Driver | Its own, besides the passing ones |
|---|---|
| CSI | `csi-probe-` and a UUID of version 8, and `kept` on a keeper |
| Cinder | `snapshot-` and a UUID |
| Proxmox | `pve-` and a name that Proxmox allows, unless a schedule has taken it |

**Other options.** A list, and then `with_snapshots`, would be one step, but would take a snapshot that came between the two. A record of each snapshot's maker would be better proof than a name, but no snapshot from before has one.

**What is left.** An operator's snapshot that imitates one of those names is taken for the driver's. For Proxmox, so is that of a schedule named like `pve-daily`, until the upgrade is finished.

**What it cost.** Under Cinder and Proxmox, a volume that Weir backs up or snapshots on a schedule now stays until an operator has deleted those snapshots. If one of a driver's own snapshots is held, the deletion stops there, and those before it are gone.

**The tests.** `only_the_driver_s_own_snapshots_go_with_a_volume_or_a_snapshot` in `real::csi::controller`, "a disk is not deleted with a snapshot that is not Proxmox's" in `drivers/proxmox/t/plugin.t`, and `test_a_volume_is_not_deleted_with_an_operators_snapshot` in `drivers/cinder/tests/test_driver.py`.
