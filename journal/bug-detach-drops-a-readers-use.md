# A detach drops a plain reader's protection against deletion

This is open. An independent test of the clients at c910624c found it by reading, and the simulator confirms it. An ordinary volume is detached at a gateway that also has a reader of its plain URI. If that gateway is silent by then, or within 3 s, the volume can be deleted without force. No writer is affected.

**Cause.** A recorded use does not say whose it is, so `note_detached` ends it for all the gateway's clients. The gateway names it again only in a later renewal.

**A fix that has not been built.** For shared volumes, the leader polls gateways every 5 s to learn which uses are only those of attachments. That could cover all volumes. But a gateway that dies within 5 s of a guest's connection would then hold up the deletion of its detached volume,
which `a_gateway_that_dies_around_a_detach_holds_up_no_deletion_even_after_a_failover` forbids. To have both, a lookup must say whether its client has an attachment, which takes a new call.

**Test.** `a_detach_leaves_a_volume_in_use_for_a_plain_reader_at_the_same_silent_gateway` is expected to fail.
