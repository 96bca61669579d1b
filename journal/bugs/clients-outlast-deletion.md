# Clients from before a forced deletion wrote again after an undelete (W5)

**How it showed.** An independent review deleted a volume with `--force`, and brought it back. An attachment at a gateway that was cut off wrote until its lease
ended. With no fault at all, an idle client of a shared volume wrote two minutes later.

**The cause.** Only the owner was told of a deletion, and nothing waited for it to release the volume.

**The fix.** A volume comes back only once its old owner has released it, and every session has disconnected its clients of it or has ended. That includes those in
their handshakes. This is the [eviction of a change of tenant](old-tenant-keeps-reading.md), and is begun by the undeletion, so a failover only starts it
again. With several cells, the cell leaves the undeletion out of the directory's changes until then, and the directory asks again.

**The tests** are in `scenarios/deleted_volumes.rs`: `an_attachment_does_not_write_after_the_deletion_that_ended_it_has_returned`,
`a_client_of_a_shared_volume_does_not_outlast_its_deletion`, and one for a client that draws out its handshake.

**The cost.** A silent gateway holds an undeletion up for 7 s, and then loses all its connections in the cell. No format has changed. A forced deletion itself
still returns at once, so that a dead gateway cannot delay it.

**What was rejected.** A lowest fencing token in the volume's info would have needed version 9, and would not have stopped an owner that had not heard of it.

**An independent review** read this for late and repeated notifications, for handshakes that span the deletion, and for a purge or a failover during the eviction. It found nothing.
