# An evicted client's write landed after the command had returned (P47)

**How it showed.** An independent tester of the clients found it on real processes. A gateway could not reach the nodes, and a write waited in its log. `weir volume evict --all`
returned, and another client read the old bytes. Once the network was mended, the block changed with nobody writing.

**The cause.** A gateway confirmed an eviction as soon as it had closed the connection. But a record that has been offered to the nodes is never dropped, since any of them may have it.

**The fix.** A route lists the writes that are under way (`route/writes_under_way.rs`), whether they are its own clients' or forwarded. In its answer to an eviction, the owner counts a client
that has gone as still there while it has such a write. The command asks until there is none. That includes clients that have hung up by themselves, so a repeated `--all` waits too.
Ending the epoch would have been simpler, but may disconnect the other clients of a shared volume.

**Other victims** were looked for in `detach`, `attach --force`, `set-tenant` and a forced deletion. Each ends the epoch, and the next recovery settles the write before anything is read.

**The tests** are `an_eviction_is_not_confirmed_while_the_client_s_write_may_still_land` and, for those other commands,
`no_write_on_its_way_lands_after_a_change_of_attachments_or_of_tenant_or_a_deletion`, which passed before too.

**The cost.** While such a write cannot reach the nodes, the command disconnects the clients, and fails after 10 s. Each write takes an entry in a list. No format has changed.

## A write that was still on its way

**How it showed.** An independent tester of that fix found it on real processes. A client hung up while its forwarded write was on a slow link. `evict --all` found no client, and the write landed afterwards.

**The cause.** Only the owner listed such writes, and it had not received this one.

**The fix.** The client's own gateway lists it too, so that the command names it to the owner, which refuses it from then on. If the link has failed under a write, the gateway remembers its connection for half an hour (`gateway/route/writes_under_way`).

**The test.** `an_eviction_is_not_confirmed_while_the_write_of_a_client_that_has_gone_is_on_its_way_to_the_owner`.

**What it cost.** For that half hour, each `evict --all` lists that client again.

**A gateway that had stopped** forgot all that, while its kernel still delivered the write, as a further tester showed. So at `evict --all` the owner also refuses every connection that is open by then, whoever has it.
That costs those clients their connections even if the command then fails.

**That refusal caused a bug,** which a tester saw by reading. It makes the owner forget who wrote what, and so every range looked as if nobody had written it in this epoch. A delayed repeat could then have undone a newer write.
No range counts as untouched now until the next epoch. `writes_that_a_refusal_has_made_it_forget_still_count_in_their_epoch` shows it.

## An attachment that accepts late writes

**How it showed.** The next tester found on real processes that the write of such a client still landed if its gateway had stopped.

**The cause.** The owner told old connections from new ones by their write sequences, and these have none.

**The fix.** The number of the eviction's poll comes from the same counter as fencing tokens, which never goes back in a failover. So the owner refuses every such connection that has a lower token.
A new epoch would have done too, but the command would have had to wait for a release, and each repeat of it would have asked for another.

**Another victim** was found by reading. The owner could have accepted the write already, and not have seen the stopped gateway's link close. It then took the client to be there, and nobody listed it.
At `evict --all` the owner now lists every connection that has a write under way.

**The tests** are `an_eviction_is_not_confirmed_while_a_write_may_land_whose_client_accepts_late_writes_and_whose_gateway_has_stopped`, and the two after it.

**What it cost.** Those clients too must connect again even if the command then fails. No format has changed.
