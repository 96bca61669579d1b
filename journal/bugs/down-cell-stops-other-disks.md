# A cell that was down stopped a node's disks in other cells

**How it showed.** An independent test of clients at 7384e329 had a Kubernetes node stage two volumes of a cell without a controller. A volume of the healthy cell was then not staged within two minutes.

**The cause.** A gateway holds a Connect for as long as its cell is away, up to a minute, and Linux holds one lock for all new connections meanwhile. The node plugin greeted the gateway first, which shows only that the gateway runs.

**The fix.** The plugin now also sends a Connect of its own, with a password that no attachment has. The gateway refuses that once the cell has answered, and logs nothing. Only then is the kernel asked. A gateway of 0.4.0 refuses it at once.

**For other platforms,** a gateway now answers "busy" if no cell has named the attachment's volume within 12 s. That outlasts a change of leader, and the plugin's 10 s. A path that has once worked tries again by itself.
Only that first question is timed, since a cell whose lookups are slow would otherwise let no host in at all.

**What is left.** The kernel waits for those 12 s for each path. It waits for a minute if a cell fails just after its first answer, or answers and cannot record a use.

**What it cost.** The plugin makes one more lookup for each path. A first `nvme connect` is not repeated, so a VM's start now fails in an outage of 12 to 60 s, which it used to wait out.

**The tests.** `the_kernel_is_not_asked_to_connect_a_disk_whose_cell_is_down` in `real::csi::node`, and `a_connect_is_answered_while_its_cell_is_down` in `real::nvme`. A scenario had demanded a wait of 30 s, which is the bug. It is now
`a_host_that_connects_while_no_controller_answers_waits_out_a_failover_and_is_then_told_to_come_back`.
