# An evicted NVMe host wrote on

An independent test of the protocols found this at 4c34823a. In 15 of 30 runs of `volume evict --all` on a shared volume, the host was named as evicted, kept its queues and went on writing.

**Cause.** An eviction lists fencing tokens and then names them. An NVMe session is reopened in place with a new token, and on a shared volume the eviction's own first step causes that. A token that nobody has counted as gone.

**Fix.** A session remembers its last 4,096 tokens, and an eviction finds it by any. While its writes are under way, it is listed under the token that the eviction named, so the command waits for them.
Listing a session by its first token alone was rejected, since the owner bars a writer by its present one.

**Cost.** A session that is reopened often holds up to 32 KiB more.

**Test.** `writers::fences::an_eviction_finds_a_host_whose_session_has_been_reopened_since_it_was_listed`, in the simulator.
