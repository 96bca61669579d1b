# A path that was down at a Proxmox activation was never added

An independent test of the clients and drivers at 1809a7e9 found this by reading. The guest kept one path until its next start, and so stalled whenever that gateway was away.

**The cause.** Linux retries only a controller that has once been connected.

**The fix.** The plugin notes the missing portals in `/run/weir-proxmox`, and tries them whenever Proxmox asks for the storage's status. It first sees whether the port is open, since the kernel would wait for minutes for a silent machine.

**What it cost.** At first a status took up to two seconds longer while such a machine was silent.

**The test.** "a path that was down at the activation is added later, unless the disk has gone" in `drivers/proxmox/t/host.t`, with a stand-in for the kernel.

## The fix held up every storage of the node

An independent test of the clients at c910624c froze a gateway whose path was missing, on Linux 6.1. The plugin's `status` then took 11 s, and 68 s while the controllers were frozen.
It had taken a TCP connection for a sign that the gateway answers. A time limit on `nvme connect` was rejected, since one that is short enough would also end a sound try on a host with many queues.
So a detached process now adds the paths, and `status` waits for nothing. A task that needs that very disk still waits for the try. The test is "nobody waits for a path whose gateway is frozen" in `host.t`.
That test also showed that the removal of a link to a wrong disk died under Perl's taint checks, as Proxmox runs it. One statement read the link and removed it.
