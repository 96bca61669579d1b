# A gateway that slept through a rollback served the old volume (W3)

**How it showed.** An independent review froze a volume's owner for 8 s, rolled the volume back, and restarted the controller. A minute later the old
connection still read the old volume. A broken link alone did the same on 2 seeds of 40.

**The cause.** An owner whose lease had run out counted as having no clients, but its session was left to be revived. It was told of the rollback only by a
notification, which a failover loses, and which an answer that comes late does not deliver.

**The fix.** A rollback or a deletion ends, in the same commit, every session that has neither answered nor a lease. A gateway whose session has ended
disconnects all its clients. So no right answer depends on a notification, and a lease may still be taken from a late answer.

A search for other victims found these.

- An eviction counted a lapsed gateway as done, and the client came back with the lease. It now ends that session.
- `weir volume clients` left such a gateway out. It now names it as silent.
- After `delete --force` and a failover, an owner that had kept its lease never heard of the deletion. A gateway names all its volumes to each new leader,
  which now tells it of those that are gone.
- An evicted client's forwarded write could land after the eviction. The owner now remembers the evicted connections, and the command waits for the owner too.
- A reader at another gateway outlasted the forced deletion of a snapshot that clones still needed. Such a snapshot is now marked as deleted, like a volume.
- `detach --abort-migration` reported success if the target wrote between its two calls. It now looks again, and says that it was too late.

**The tests** are in `scenarios/silent_gateways.rs`, beginning with `a_gateway_that_slept_through_a_rollback_and_a_failover_serves_no_stale_read_a_minute_later`.
The last victim has `a_migration_that_writes_just_before_it_is_aborted_is_not_reported_as_detached`.

**The cost.** A gateway that has been away for longer than its lease loses all its connections in the cell if anything was deleted, rolled back or evicted
meanwhile, because the controller cannot know which volumes its clients have open. No format has changed.

**An independent review** tried a purge under an owner that was cut off, with a failover on top, and found no client that outlasted it. That is now a test.
It read the races of a poll with lookups, moves between threads and a gateway's departure, and found nothing.
