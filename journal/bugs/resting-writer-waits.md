# A guest that has rested since a change of owner cannot write in an outage

This is open for shared volumes. An independent test of the clients found it, and release 0.3.0 has it too. The write waits for the whole outage, although there is credit. Nothing wrong is answered.

**Cause.** A shared volume gets another owner, as it may when a neighbour is detached. That owner does not know who has written what, so it [refuses the connection's old write sequence](owner-dies-under-a-write.md#why-a-new-owner-closes-older-connections). The client must connect again, which [needs a controller](waits-in-an-outage.md#a-client-that-connects-again).

**Rejected on paper.** The gateway cannot give a resting connection a new sequence, since a write that the client has long given up may still be on its way through it. It could close the connection ahead, while a controller answers. But that would disconnect clients that only ever read, with no fault at all.

**Test.** `a_host_that_has_rested_since_its_shared_volume_changed_owners_writes_without_controllers` is expected to fail.
