# A dead gateway kept a detached volume in use

An independent test of the Cinder driver found this at 4c34823a. A guest's first gateway died for good, the guest went on over its second path, and was later detached. A revert and a deletion were then refused, and the API cannot evict.

**Cause.** A missing gateway's use of a volume lasts until somebody gives it up, since guests may be waiting for that gateway. That held even when their attachment had ended.

**Fix.** When a volume's last attachment at a gateway ends, the use there is given up as soon as that gateway is missing, unless it has named the volume again meanwhile.
Recording the attachment with the use would be exact, but needs a new format, in the store and in renewals.

**Cost.** A client that only reads the plain URI, and waits for the same dead gateway, was given up too, [until that was mended](detach-drops-a-readers-use.md).

**Test.** `writers::fences::a_gateway_that_is_gone_holds_up_no_deletion_once_its_attachment_has_ended`, in the simulator.

## After a failover

An independent test of the clients and drivers at 1809a7e9 restarted the controller while the detach waited for the dead gateway's lease. The volume was then held as before. So was one whose gateway died just after the detach.

**Cause.** Only the leader's memory said that the use was detached, and a renewal that was already on its way took that back.

**Fix.** The use's record is deleted in the commit that ends the attachment. It comes back with a lookup, or with a renewal that still names the volume 2 s later.

**What is left.** A new leader believes a gateway's first renewal. If that still names the detached guest, and the gateway dies within seconds, the use needs `weir volume evict --all`.

**Test.** `writers::uses::a_gateway_that_dies_around_a_detach_holds_up_no_deletion_even_after_a_failover`.

## Shared volumes

A shared volume kept the use, because its plain URI may have writers. Neither a lookup nor the stored use says which URI a client has.

**Fix.** A list of clients says so. The leader notes each gateway that has listed only attached clients since its last lookup, and asks the others every 5 s. Such a use is given up with its attachments.

To store that in the use was rejected. A leader of 0.3.0 would not take it back at a lookup, and a volume could then be deleted under a waiting guest.

**What is left.** If the gateway has died before the present leader could ask, or within 5 s of a connection, the volume needs `weir volume evict --all`. That errs on the safe side.

**Tests.** `writers::uses::a_dead_gateway_keeps_a_detached_shared_volume_in_use_only_if_it_had_a_client_of_the_plain_uri`, and the former expected failure in `writers::fences`.
