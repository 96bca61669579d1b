# A look at a volume stopped its guest's writes in a later outage

This was a known issue, which an independent test at 4c34823a showed with `qemu-img info`. The first write of a guest that had only read waited too.

**Cause.** A connection claims at its first write. Any new connection might take over, so the writer must also [claim again](../docs/design/one-writer.md#how-weir-knows) before its next write. Both claims were made only at that write, which might find no controller.

**An attempt that was undone.** In 563d01b8 the writer claimed again once all newer connections had ended.
An independent test showed that this disconnects a newer writer with no fault at all. It happened in 9 of 2,649 tries to a client that connected again just after a look, and to most connections that moved between threads, since a move counted as an end.
A gateway cannot know that a claim harms nobody, since only the controller knows who has been given a token.

**Fix.** It has two parts, and neither lets a gateway claim unasked.

- A connection that ends without a write **withdraws** its opening, so the writer's permit is good again. That takes no claim, and works during an outage too. A move withdraws nothing.
- A connection that has lacked a permit for 2 s has the controller **claim ahead** for it. The controller lists the volume's clients, and in the step that reads the list makes an ordinary claim, unless that would end an attachment or take from any connection a right that it has.
  A lookup in the last second, or a silent gateway of the volume, also stops it. The gateway tries again, at least every 16 s.

The second part also replaces the claim after a move between threads, which could shut out a connection that was opened during the move.
Safety rests on what it did before: a claim is safe at any time, and a connection that has ended sends no write.

**A bug of the fix.** An independent test at 25b7263e found that an NVMe host which had been claimed for hung once its gateway's lease had lapsed in an outage. A write that lacked only the lease asked the controller for a rival host. Now only one without a permit asks anything.
The same test found that a claim ahead for a host's new connection made it count as a mere reader, so that a second host took its disk. Now it counts so only if the last claim did too, and the paths of a shared volume do not claim ahead against each other.

**Rejected on paper.** A claim that is undone on the owner's word that it was never used would need the former state in the volume's record, which version 10 has no room for.

**Cost.** A client that rests for 2 s before its first write costs one poll and one commit. Each look through another gateway costs a connection to the owner. Both calls are new, so with 0.3.0 at their other end the write waits as before.
An NVMe host that has only read keeps no second host from writing. But only the leader remembers that it has only read, so after a failover, or if the volume has had a writer before, it does, until it disconnects.

**What is left.** While another connection is open that could still take over, a resting client's next write waits for a controller. Whichever of the two writes first shuts out the other, and that must be known after its gateway has died.
Only the store and the notebooks outlast a gateway, and a note of version 10 can hold only an extent.

**Tests.** [`ready_writers.rs`](../crates/testing/sim/tests/scenarios/takeovers/ready_writers.rs). Its first six failed before their fixes, the next four guard against what the first attempt did, and the last shows what is left.
