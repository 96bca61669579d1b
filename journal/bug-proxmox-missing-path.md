# A path that was down at a Proxmox activation was never added

An independent test of the clients and drivers at 1809a7e9 found this by reading. The guest kept one path until its next start, and so stalled whenever that gateway was away.

**The cause.** Linux retries only a controller that has once been connected.

**The fix.** The plugin notes the missing portals in `/run/weir-proxmox`, and tries them whenever Proxmox asks for the storage's status. It first sees whether the port is open, since the kernel would wait for minutes for a silent machine.

**What it cost.** A status takes up to two seconds longer while such a machine is silent.

**The test.** "a path that was down at the activation is added later, unless the disk has gone" in `drivers/proxmox/t/host.t`, with a stand-in for the kernel.
