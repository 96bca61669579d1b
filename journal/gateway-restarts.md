# Restarting a gateway
<!-- Control and operation: proving that a gateway's predecessor is dead, and keeping its port open -->

A gateway that was killed and started again paused its guests for 6.5 s, since it waited for its own old lease, and QEMU lost a second even in an orderly restart.
Now a lock that the old process held proves that it is dead, and the NBD port stays open in between.
QEMU pauses for 0.1 s in a restart, and for 1.05 s when a killed gateway's port has been closed.

## Proving that the predecessor is dead

A lease protects readers from an owner that is only cut off or paused. It may be ended early only if no thread of that owner is left.

| Evidence | Verdict |
|---|---|
| The same name has joined again | No. It may be a second machine that was given the same settings |
| Its connection to the controller has closed | No. A firewall can close it too |
| Its process number is gone | No. Numbers are reused, and mean nothing in another container |
| The successor could bind the same port | No. Another network namespace can too, and a gateway that is stopping closes its ports before it stops serving |
| A lock, and whichever run started later wins | No. That needs a clock, and a join from the dead run may arrive late |
| **A lock, in whose file each holder notes a random identifier** | Chosen. The successor names the dead runs, which stays true however late it arrives |

The file begins with the kernel's identifier of the boot and its own inode. So a copy of it, on a cloned disk or in another container, proves nothing. Nor does it after a
reboot, which takes longer than a lease anyway. A predecessor that is paused still holds the lock, and the new gateway refuses to start.

A machine that is cloned with its memory has the same boot, inode and run, and nothing on it can tell. So the controller also waits until the old session has been silent for 0.55 s, and
disregards the report if it goes on renewing. That costs a killed gateway about half a second. A clone whose original is cut off at that very moment would still be believed.

The report is not recorded. If the controller fails over within that half second, the lease is waited out.

## Keeping the port open

QEMU connects again at once, and if it is refused it sleeps for a second. No speed on our side helps with that. So systemd holds the socket (`weir-gateway.socket`).
In a local cluster `weir restart` binds it in the 30 ms between the old gateway's last accept and its disconnecting of clients. With `SO_REUSEPORT` there would be no such race, but two gateways could then
share a port by mistake.

## Measured

One gateway with 48 volumes at 3,000 op/s, half of them writes, on throttled nodes and a machine with a load of 55 on 32 cores. A killed gateway was started again after 0.2 s, without a socket unit.

| Longest pause | Before (2 trials) | After (5 trials) |
|---|---|---|
| `weir restart`, for a client that retries at once | 0.18 and 7.3 s | 0.10 to 0.17 s |
| `weir restart`, for `qemu-io` | 1.0 and 6.6 s | 0.08 to 0.15 s |
| Killed, for a client that retries at once | 6.4 and 6.6 s | 0.42 to 0.77 s |
| Killed, for `qemu-io` | 6.5 s | 1.03 to 1.06 s |

We had assumed that an orderly restart never waits for the lease. In one of the two trials before, it did. The proof of death covers that case too.

## The pauses of a restart

This is the detail behind [the manual's page](../docs/design/fault-model.md), as it stood at release 0.4.0.

A gateway that is started again on the same machine does not wait for its old lease, if it has a lock file, as the unit and local clusters give it.
Getting the lock proves that its predecessor is dead. Its guests pause for about 0.1 s in an orderly restart if its socket stays open, and for up to 1.6 s if not. After a crash they pause for as long as it takes to start and to recover their logs.
It refuses to start while a predecessor is merely frozen. Do not clone a running gateway's machine together with its memory. See [the journal](gateway-restarts.md).
