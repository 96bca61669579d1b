# A gateway that left an idle cell disconnected the clients of a shared volume (P15)

**How it showed.** An independent tester saw it in the code, and the simulator confirmed it. A client at another gateway was silent for two minutes, and lost its connection at its next write, though nothing had failed.

**The cause.** The owner took the volume for unused and gave it up, and [a new owner closes older connections](owner-dies-under-a-write.md#why-a-new-owner-closes-older-connections).

**The fix.** A gateway stays in a cell while it owns a shared volume there.

**The test.** `a_gateway_keeps_a_shared_volume_whose_client_at_another_is_silent_since_a_new_owner_would_disconnect_it`.

**What it cost.** The gateway keeps its session in that cell even if the volume has no clients, since it is not told when one leaves another gateway.
