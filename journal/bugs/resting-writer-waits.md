# A guest that has rested since a change of owner cannot write in an outage

This is open. An independent test of the clients found it, and release 0.3.0 has it too. The write waits for the whole outage, although there is credit. Nothing wrong is answered.

| Before the outage | Why the write needs a controller |
|---|---|
| An NVMe host's first gateway was restarted | The standby has become the owner, and has got the claim ahead. The host goes back to its first path, and never tries the one that could write |
| A shared volume got another owner, as it may when a neighbour is detached | That owner refuses the connection's old write sequence. A claim ahead renews the permit, and not the opening |

**Fixes that have not been built.** The first needs a resting path to take the volume back, which must never take it from a path that is in use. The second needs a session to be reopened ahead of its write, which only NVMe allows.

**Tests.** The two `a_host_that_has_rested_since_*` in `gateways::linux_hosts` are expected to fail.
