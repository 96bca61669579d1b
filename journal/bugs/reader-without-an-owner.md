# Without controllers, a reader stopped if its volume had no owner

Two independent tests at 4c34823a found this. A client that had connected before an outage got no answer to its first read. A steady reader stopped when the last client at the owning gateway left.

**Cause.** Nothing claimed a volume before its first request. And an owner without clients closed the volume at the next forwarded read, so as to pass it on, without asking whether a controller could.

**Fix.** The owner first makes a call to the controller, and serves the read itself unless that is answered. Going by the last renewal alone would leave the first second of an outage exposed. A gateway with resting clients claims their volume after 2 s if it knows no owner. If it knows one elsewhere, it asks again every 15 s. That also covers volumes that were released for a new policy, an eviction or a stopping gateway, and idle snapshots.

**Cost.** A hand-over to a reader takes one more call. Each resting client of another gateway's volume costs a claim every 15 s, and a connected volume takes a gateway's memory even if it is never used. If its owner has changed in the 15 s before an outage, a resting reader at another gateway still waits.

**Tests.** The last three in [`outage_reads.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_reads.rs).
