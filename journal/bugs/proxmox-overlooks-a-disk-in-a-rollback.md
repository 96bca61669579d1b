# Proxmox still rolled back half a VM

**How it showed.** An independent test of clients at f40d404d tried [the first fix](proxmox-rolls-back-half-a-vm.md), and twice got disks of different instants with no fault. A program on the VM's own node had the second disk open. Or that disk had another VM's number in its name, and began to move while the VM stopped.

**The cause.** The second round of checks repeated the first, which must overlook the node's own use because the VM still runs. And it found a VM's disks by the number in their names.

**The fix.** Before the first rollback, the plugin does all but the last step for every disk that its process has checked for that snapshot. That is the rollback's own code, which ends the node's attachment or refuses. Proxmox gives each rollback a process of its own.

To read the VM's configuration was rejected, since the plugin is not told which VM it is.

**What it cost.** A refused rollback may have ended the node's idle attachments, which the VM's next start makes again.

**The test** is "no disk is rolled back if another is open on the VM's node, or is in use and has another VM's number" in `drivers/proxmox/t/plugin.t`.
