# Parallel clones of one Proxmox template failed (P96)

**How it showed.** An independent test of the platforms at 4c34823a ran five clones at a time, as Proxmox allows for a template. 11 of 596 failed with "cannot connect".

**The cause.** One task's deactivation ended the attachment that another was connecting to.

**The fix.** Tasks take turns for each volume, by a lock file in `/run/weir-proxmox`. That alone would not do for full clones: a task activates all disks first, and opens each only when it comes to copy it. So a task also holds a shared lock on a template's disk from its activation on, and a deactivation leaves a disk on which another has one. The kernel drops both locks when a task dies.

**An option that was not taken.** Claims on every disk would let a long-lived daemon that once activated one keep it connected after its VM has left. Proxmox's own lock on a VM keeps tasks apart there.

**The tests.** "one clone's end leaves a template's disk to another" in `drivers/proxmox/t/plugin.t`, whose stand-in also refuses any connection out of turn, and the locks themselves in `host.t`.

**What it cost.** Two empty files for each volume that a node has used, until it restarts.

## An activation ignored claims

An independent test of the drivers at 36bedecc activated a template on a second node. The next activation on the first then replaced its attachment, and disconnected a disk that another task had claimed.

Only a deactivation looked at claims. Now one function says whether the node needs a disk, for an activation, a deactivation, a deletion, a rename and a rollback.
The test is "a template's disk that a task has claimed outlasts another's activation and a deletion".
