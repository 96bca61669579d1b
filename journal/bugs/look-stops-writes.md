# A look at a volume stopped its guest's writes in a later outage

This was a known issue, which an independent test at 4c34823a showed with `qemu-img info`. The first write of a guest that had only read waited too.

**Cause.** A connection claims at its first write. Any new connection might take over, so the writer must also [claim again](../../docs/design/one-writer.md#how-weir-knows) before its next write. Both claims were made only at that write, which might find no controller.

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

**Tests.** [`ready_writers.rs`](../../crates/testing/sim/tests/scenarios/takeovers/ready_writers.rs). Its first six failed before their fixes, and the next four guard against what the first attempt did.

## A newer connection that stays open

While such a connection could still take over, a resting writer's next write waited for a controller. Whichever of the two writes first shuts out the other, and we had thought that this must be recorded, so that it outlasts the writer's gateway.

**Fix.** It need not, if the loser knows. A connection does not outlast its own gateway, so that gateway's memory is enough. The connection [gives way](../../docs/design/one-writer.md#how-weir-knows), which for all others is as if it had ended. No leader takes part, so this is safe under 0.3.0 too.

| Rejected on paper | Why |
|---|---|
| The writer claims ahead after a longer rest | It would disconnect the newer connection with no fault at all |
| Every such connection gives way as an outage begins | A failover would then disconnect one whose writer never writes again |
| A note of credit counts as a claim | A leader of 0.3.0 would not count it, and would let a late write land |

**The model** is [`writers.rs`](../../crates/testing/model/src/writers.rs). It has three connections, claims that are given up and land late, claims ahead, giving way and a new epoch. Its 502,498 states held at the first run, and all five planted flaws are caught. It shares no code with the product, and has no attachments.

**Cost.** While no controller answers promptly, each such connection has a link of its own to the owner, and asks ten times a second until the writer has claimed or written.

**Tests.** `a_resting_guest_goes_on_beside_a_newer_connection_that_stays_open` was expected to fail before. The four after it guard the rules.

**What is left.** A write still waits if its connection has no permit in the present epoch, and another connection has kept it from claiming ahead. It also waits if the other has a write waiting too, cannot give way, or has a gateway that is cut off or runs 0.3.0.

## Two connections that have not written

If two connections may write and neither has, neither can be claimed for, and the first write waits in an outage.

No choice ahead is safe. The two look alike, and a claim for the wrong one disconnects the guest with no fault at all. Nor can they settle it during the outage if they are at two gateways, since only the owner writes to a volume that is not shared, and only a controller makes another gateway the owner.
That would take forwarded writes for such volumes, with all the rules of a shared one. `a_guest_s_first_write_goes_on_beside_another_connection` is expected to fail.

Status did not name such a volume, so an operator could not know of it before a planned outage. The leader now lists each volume that has connections which may write, and none that has made the last claim. It has all that in its records, so gateways report nothing new.
The list needs version 12, and `status_names_a_volume_whose_first_write_would_wait` was expected to fail before.

## The target of a pending migration

An independent test at ec4cb399 showed that its first write waits in an outage, even if it is the volume's only connection. No fix is safe, since that write must end the source's attachment for good.

- It cannot be ended ahead. Until the target writes, the run is the same as one in which the source is only between connections and the migration later fails. There it would end the attachment of a running guest.
- It cannot be ended during the outage. Unlike a connection, an attachment outlasts every gateway, and only the store has it. If the target's gateway died after the write, the next leader would let the source connect and write again. A note of credit could tell the next leader. But the target's gateway would also have to own the volume beforehand, and a controller that the source can still reach would have to end that credit before it answered even a lookup of the source. We have not built that.

`weir volume detach --complete-migration` ends the doubt, and status names the volumes that need it. The last test of `ready_writers.rs` is expected to fail for this.
