# A volume in use was deleted or rolled back without --force (L11)

**How it showed.** An independent review stalled a gateway for a second, or cut it off from the controller. Its client was writing to a shared volume that
another gateway owned. A deletion and a rollback both succeeded.

**The cause.** A silent gateway was taken to have clients only of the volumes that it owned. And a gateway forwarded without a lease, even after its session
had ended, so the controller could not know of it at all.

**The fix.** While any session has a lease and does not answer, no volume or snapshot is deleted or rolled back without force. A gateway forwards only under a
lease, and serves a client only under a session that is older than the client's lookup. So a session that has ended has no clients, and
[one that has lapsed is ended](rollback-and-old-owner.md). Its guests may be waiting for it, though. So a lookup records that the volume is in use under the gateway's session
(`controller/ownership/uses`), and each renewal names the volumes that still have clients. The record outlives the session. It ends when the gateway leaves or names the volume no more,
when a gateway of that name joins, or when an operator evicts all the volume's clients.

**The tests** are in `scenarios/silent_gateways.rs`, beginning with `a_volume_that_is_being_written_is_not_deleted_without_force`.

**The cost.** For up to 7 s after a gateway has died, these commands are refused throughout its cells, and on the volumes that it served until somebody speaks for it. So after a machine has died for good, deleting those takes `--force` or an eviction. That includes a volume whose last client there left up to 2.8 s before.
A volume's first client at a gateway, and its last, each write a small record. A lookup and a renewal have a new field. One that goes ahead
disconnects the guests of other volumes too, at every gateway that has lost its lease. A gateway that is cut off from all controllers no
longer forwards once its lease has run out. It lost its clients on its return before, too. The first client of a cell waits for the gateway to join it, and is
looked up twice. A gateway that stops or leaves a cell says so with a new call, `Leave`, and before version 9 is switched on it counts as dead.

**What was rejected.** The owner could count a gateway that has lately forwarded as a client. That misses an idle client, and refuses a deletion just after
a client has left. Waiting in the handshake for a session broke the rule that clients wait while a store is refused, so that wait comes after the handshake.

**What was not enough.** At first only the leader remembered a gateway's claims, and for a minute. An independent review found four ways round that: a failover before or after the gateway
fell silent, a client that had sent nothing, and one whose gateway had handed the volume over. Each is a test. Recording the uses only once a gateway is silent would miss one that fails together with the leader.

**A second review** slowed the store until a lookup took over 2 s. The renewals of that time could not name the volume yet, so the use ended before its client was served
(`a_client_whose_lookup_a_slow_store_has_held_up_keeps_its_volume_in_use_if_its_gateway_fails`). A use now ends only once the store has confirmed a renewal from 2 s after it. A frozen leader and a link that was cut one way found nothing.

Until version 9 is switched on there is no such record, and the leader goes by the claims that it has seen and by the owners that it inherits.

**An upgrade with real processes** showed that the end of a use deleted its key before version 9 was on too. Controllers of release 0.1.0 stop at a key that they do not know, so none could stand by or be gone back to.
Now no use is deleted until uses are recorded, which `the_end_of_a_use_leaves_no_trace_in_the_store_before_version_9` checks.
