# A cell that was down stopped a node's disks in other cells

**How it showed.** An independent test of clients at 7384e329 had a Kubernetes node stage two volumes of a cell without a controller. A volume of the healthy cell was then not staged within two minutes.

**The cause.** A gateway holds a Connect for as long as its cell is away, up to a minute, and Linux holds one lock for all new connections meanwhile. The node plugin greeted the gateway first, which shows only that the gateway runs.

**The fix.** The plugin now also sends a Connect of its own, with a password that no attachment has. The gateway refuses that once the cell has answered, and logs nothing. Only then is the kernel asked. A gateway of 0.4.0 refuses it at once.

**Other options.** The gateway could answer "busy" after a few seconds, which would help every platform. That was not built. A first `nvme connect` is not repeated, so a VM's start would fail during a change of leader that it now waits for. A cell whose lookups take longer than the limit would let no host in at all.

**What is left.** Under OpenStack and Proxmox the kernel still waits. So it does once for a cell that fails just after it has answered the plugin, or that answers lookups and cannot record a use.

**What it cost.** One more lookup for each path that is connected.

**The tests.** `the_kernel_is_not_asked_to_connect_a_disk_whose_cell_is_down` in `real::csi::node`. `a_connect_is_answered_while_its_cell_is_down` in `real::nvme` is expected to fail.
