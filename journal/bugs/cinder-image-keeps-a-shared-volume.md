# Cinder's image left a shared volume undeletable

**How it showed.** An independent test of clients at f40d404d restarted a gateway while an image was written to a multi-attach volume. The copy succeeded, and Cinder could never delete or revert the volume.

**The cause.** The copy used the plain URI. Its broken connection stayed as an absent client, which on a shared volume no other writer ends. A copy that failed left the same on any volume.

**The fix.** The driver writes through an attachment of its own, whose end ends all its uses, whether or not the copy has succeeded. An attachment names its gateway, so the driver reads that name from the certificate at `weir_nbd_address`.
A shared volume would take that attachment beside a guest's, so the driver refuses a volume that has any other.

To let a later writer end the absent plain clients of a shared volume was rejected, since they may be other hosts. To evict all clients afterwards would need a new request, and could hit a newcomer.

**What it cost.** A handshake and six more requests for each image. A service that is killed during a copy still leaves the volume in use, until another image is written or an operator detaches it.

**The tests** are `test_an_image_whose_connection_has_broken_leaves_a_shared_volume_unused` and `test_no_image_is_written_to_a_shared_volume_that_a_guest_has` among the driver's.
