# A host read on after its attachment had ended (A1)

**How it showed.** An independent review ended an NVMe host's attachment, and etcd died in the same second. The host read what was written 9 s later.

**The cause.** Each gateway [asked once a second](../http-api.md#a-hypervisor-went-on-reading) which of its hosts' attachments had ended. That was enough while a gateway without a controller soon served nobody. Since recorders extend leases, it serves for ever.

| Option | Verdict |
|---|---|
| A gateway that gets no answer disconnects its hosts | Every guest would stop in an outage |
| The command waits for each gateway's next question | It takes a second longer, and misses a host that is still in its handshake |
| Each try of the command polls the gateways, and nothing is recorded | After a failover, or a migration's first write, nobody knows which gateways the attachment had |
| **The sessions of the attachment's gateways are recorded with its end, and each must confirm or end** | It shares its asking with the eviction for a new tenant |

The order names no ended attachment. It has a fencing token and the attachments that lasted when that was issued. So a late one cannot hit a newer attachment, and the record has no secret.
A client in its handshake is checked against it when it is admitted.

**The cost.** A detach waits for a dead gateway of its attachment, for the 2.4 s of its lease, even if that does not own the volume. A cell without credentials pays that only for NVMe.

A migration's first write ends the source's attachment without a command, and does not wait. The order goes out with the same commit, and any later change of the volume's attachments waits for it.
Gateways still ask once a second, for attachments that ended before `weir upgrade finish`, or together with their volumes.

**The tests.** The scenario that was an expected failure passes unchanged. Unit tests cover a failover in between, a gateway that never answers, and a handshake.
