# Without controllers, one busy answer stopped a forwarding gateway

An independent test of the control plane at 4c34823a found this. During an outage, a burst of reads of a shared volume, or a link that was dead for 2 s, stopped all its clients at the other gateways until a controller was back.

**Cause.** After any failed request the forwarder forgot the owner, and only a controller can name one.

**Fix.** It keeps the owner and goes on trying it, while a task of its own asks the controller. The owner is forgotten only on that answer.

**Rejected.** Forgetting only while renewals are prompt would leave the first second of every outage exposed.

**A first attempt failed.** It asked only who the owner was. But an owner also turns away an attachment's superseded connection, which used to learn that by claiming again. An NVMe host that changed paths then waited for ever. So the inquiry names the writer.

**Cost.** While a slow controller is being asked, requests may try a dead owner once more every 0.2 s.

**Test.** `a_forwarding_gateway_finds_the_owner_again_after_their_link_was_dead` in [`outage_reads.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_reads.rs).
