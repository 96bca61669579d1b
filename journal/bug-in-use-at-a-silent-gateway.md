# A volume in use was deleted or rolled back without --force (L11)

**How it showed.** An independent review stalled a gateway for a second, or cut it off from the controller. Its client was writing to a shared volume that
another gateway owned. A deletion and a rollback both succeeded.

**The cause.** A silent gateway was taken to have clients only of the volumes that it owned. And a gateway forwarded without a lease, even after its session
had ended, so the controller could not know of it at all.

**The fix.** While any session has a lease and does not answer, no volume or snapshot is deleted or rolled back without force. A gateway forwards only under a
lease, and serves a client only under a session that is older than the client's lookup. So a session that has ended has no clients, and
[one that has lapsed is ended](bug-rollback-and-old-owner.md). Its guests may be waiting for it, though, so the volumes that it owned or had claimed count as
in use for another minute, unless the gateway joins again or an operator evicts all their clients. The minute is a compromise, since a gateway that is dead for good looks the same,
and a rollback has no `--force`. Only the leader remembers a session that has ended, so a failover can cut the minute short. No client is served afterwards either way.

**The tests** are in `scenarios/silent_gateways.rs`, beginning with `a_volume_that_is_being_written_is_not_deleted_without_force`.

**The cost.** For up to 7 s after a gateway has died, these commands are refused throughout its cells, and for a minute more on the volumes that it served. One that goes ahead
disconnects the guests of other volumes too, at every gateway that has lost its lease. A gateway that is cut off from all controllers no
longer forwards once its lease has run out. It lost its clients on its return before, too. The first client of a cell waits for the gateway to join it, and is
looked up twice. A gateway that stops or leaves a cell says so with a new call, `Leave`, and before version 9 is switched on it counts as dead.

**What was rejected.** The owner could count a gateway that has lately forwarded as a client. That misses an idle client, and refuses a deletion just after
a client has left. Waiting in the handshake for a session broke the rule that clients wait while a store is refused, so that wait comes after the handshake.

**An independent review** found three ways to have no minute at all, since only a claim in this term counted: a failover at any earlier time, a client that had
sent nothing, and a client whose gateway had handed the volume over. Each renewal now names the volumes that have clients at the gateway and are not owned there,
in a field of version 9. The tests are `what_a_missing_gateway_served_is_in_use_although_an_earlier_leader_had_its_claim` and the one after it.
A failover after the gateway has fallen silent still ends the minute, which is an [open bug](open-bugs.md).
