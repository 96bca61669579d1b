# One silent cell kept the others' volumes from being attached (P52, P80)

**How it showed.** Independent tests of the platforms and of the protocols at 4c34823a both found it. With one of three cells paused, Proxmox's storage was unavailable, and 5 of 8 disks in healthy cells could not be activated. With one of two cells dead, 4 of 8 running gateways were said not to run.

**The cause.** The lists of gateways and of capacity, and each search for a gateway, waited 16 s for the silent cell, and then took its silence for "not here". A gateway that had joined only that cell joined no other.

**The fix.** A search takes the first cell that knows the gateway. If none does and one is silent, the error is that cell's, and is worth a retry. The two lists wait for a slow cell only briefly once another has answered: a second for capacity, and three for gateways. A gateway that no controller has answered for three seconds joins the next cell that does.

**An attempt that failed.** At first a gateway did so only once it had no lease. But the recorders extend a lease while the controllers are away, so that never came.

**The test.** `a_silent_cell_keeps_no_gateway_from_serving_the_others`.

**What it cost.** Capacity leaves out a cell that is failing over, and shows it as null. While a cell is silent, nothing can be attached through a gateway that is yet to start, since nobody can say whether it serves NVMe/TCP.
