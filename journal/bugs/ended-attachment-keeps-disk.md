# A host kept the disk of an attachment that had ended

An independent test of the protocols found this at 4c34823a. After a detach, Linux 6.1 kept its disk, and a read hung until `nvme disconnect`. [The entry on TLS](../nvme-tls.md) had admitted the same for every host with a key.

**Cause.** Linux 6.1 does not look at "do not retry" when it connects again. A host with TLS never heard that answer, since the key had gone with the attachment.

**Fix.** A gateway remembers the last 4,096 hosts that have lost a path without shutting it down, each with its key. Such a host can finish its handshake, and is then refused for good. If it comes back all the same, it is let in once, for 10 s,
to a subsystem without a namespace. Its scan then deletes the disk, and requests fail. No volume is opened for that.

To show any unknown subsystem as empty would need no memory. That was rejected, since `nvme connect` with a mistyped name would succeed.

**Cost.** An ended attachment's key stays in the gateway's memory, where it opens nothing.

**What is left.** A gateway that has restarted knows no former host, and the attachment's record has gone. A key that is inserted twice is revoked by the host's own library, where no gateway can act. The group `ffdhe3072` would need another library for TLS.

**Tests.** `gateways::linux_hosts::a_former_host_that_comes_back_after_its_refusal_is_shown_once_that_its_disk_is_gone` in the simulator, and `a_host_with_a_key_is_told_that_its_attachment_has_ended` with real processes.

## Proxmox kept the controllers

An independent test of the clients at c910624c migrated a guest away from Linux 6.1. The disk went, but its controllers stayed and tried every second for good, since the plugin found them only through the disk.
It now notes each disk's subsystem when it connects. That costs a link in `/run`. The test is "controllers are deleted although their disk has gone" in `host.t`.

## The empty subsystem had no bound on memory

An independent test of the clients at c910624c came back under 40 NQNs, and sent all but a byte of 8 MiB on each queue. The gateway grew from 26 to 1,311 MiB, since those queues belong to no session.

Their data is now dropped as it comes, and they count among the handshakes. To refuse large commands would have been simpler, but a host without multipath sends its old writes first, and would then have kept its disk.
The test is `hosts_whose_attachment_has_ended_pin_little_with_half_writes`.
