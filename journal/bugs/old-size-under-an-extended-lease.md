# A lease was taken for proof of the size

An independent test of the clients and drivers at 1809a7e9 found this. A standby gateway was cut off from the controller, the volume was grown, and the controller died before the command had returned. A scan of that path took Linux from 64 MiB back to 32, in four runs of four.

**Cause.** [Two](old-size-without-a-lease.md) [earlier](old-size-under-a-new-lease.md) fixes told the size whenever the lease held. But recorders extend a lease without any news, and one path hears of a growth while another's lease still runs.

| Option | Verdict |
|---|---|
| Count only a controller's lease | The old size could still be told for 6 s |
| Tell no path until all have confirmed | That takes two rounds and a new message, and a failover between them needs a stored mark |
| Wait for a renewal that was sent after the question | It adds up to 0.8 s to each Identify, and Linux sends two as it connects |
| **Look the volume up after each question** | Built. It does not depend on leases or notifications |

A lookup that takes 10 s fails the command with a path error. Linux's `nvme_validate_ns` keeps the namespace as it is after any error that may be retried, whereas a command that waited for 60 s would cost the path.
Linux does not ask again by itself, so the gateway sends a notice once a lookup has succeeded.

A request past the known end is checked by the same lookup. If that takes 2 s, it is refused as out of range only if a renewal has been sent and answered meanwhile. Otherwise it gets a path error.

**Cost.** Each Identify Namespace costs a lookup. Without controllers it fails after 10 to 21 s, so `nvme id-ns` does too. Reads and writes go on.

**What is left.** An answer that the network holds up can reach the host after another path's newer one. The notice of the growth follows it.

**Test.** `writers::growth`, in the simulator.
