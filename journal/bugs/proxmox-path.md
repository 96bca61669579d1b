# A Proxmox disk's path led to another guest's disk (P96, P97)

**How it showed.** An independent test of the platforms at 4c34823a found it with Linux's own NVMe host. A stopped VM was migrated, and wrote on its new node. That ended the old node's attachment, and its kernel deleted `nvme0n1`. The next VM there got that name, so the first VM's path gave the second one's bytes. `pvesm path` and some imports use a path without activating it.

**The cause.** `/dev/weir/NAME` was a link to the kernel's name, and only the node's own deactivation removed it.

**The fix.** The link leads to `/dev/disk/by-id/nvme-uuid.UUID`, which udev removes with the disk, whoever connects the next. udev works some time after the event, so the plugin also removes the links of disks that are gone, before and after each connection, and makes the new link itself. A link of 0.3.0 is removed once it leads nowhere.

The link now tells which disk a volume had. So a deactivation also removes the controllers of an attachment that has ended, which Linux 6.1 keeps for ever.

**Other options.** To rely on udev alone leaves the wrong link for as long as udev lags. A device file of the plugin's own does not help, since device numbers are given again too.

**The test.** `drivers/proxmox/t/host.t`, with a stand-in for the kernel. No test has run with a real udev.

**What it cost.** Each activation reads the UUIDs of the node's NVMe disks.
