# A detach with `if_unused` took the disk of a guest that was coming back

An independent test of the clients and drivers at 1809a7e9 found this. A guest's only gateway was restarted. After a `qemu-img info` there, or a restart of the controller, the detach succeeded within 4 s, and the host was refused for good.

**Cause.** One field said both when a use was last heard of and until when its guest was expected back. Any other client overwrote it, and only the leader's memory had it.

**Fix.** Those are two fields now. A new leader expects the guest of every attached use that it inherits, since any gateway may just have started.

**Options that were rejected.** A deadline in the record needs a new format. To keep the old session's record for 20 s would be exact, but a leader of 0.3.0 would take it for a missing gateway's, for good.

**Cost.** For 20 s after a failover, `if_unused` is refused for an attachment that had a client at the failover. After a gateway's start it is refused for the whole 20 s, even if the guest has come and gone.

**Test.** `writers::uses::a_guest_is_expected_back_at_a_restarted_gateway_despite_another_client_or_a_failover`, in the simulator.
