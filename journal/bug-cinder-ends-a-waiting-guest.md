# Cinder deleted a volume under a guest whose gateway was silent

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. An administrator had reset the volume's state, and the guest's only gateway paused for 3 s.

**Cause.** The driver took an empty list of clients for proof that the attachments were leftovers, and ignored `silent_gateways`. A client could also arrive between that list and the detach.

**Fix.** The controller decides, in one detach with `if_unused` that ends all attachments or none. If one of them is an operator's, none is ended, since the deletion would be refused anyway.

The controller cannot see a host that is between connections, as after its gateway's orderly restart. So the driver first watches for 12 s, which is longer than Linux's usual 10 s between tries.
All of the attachments' gateways must run and answer throughout, with no client. The watch can only refuse.

With real processes, `if_unused` alone spared a guest whose gateway was paused or killed, at once, after 15 s and after a failover. It did not after SIGTERM. With the watch, the guest was spared in all of these.

Never ending a leftover would be simpler. But two detaches at once [leave one](bug-cinder-calls-at-once.md) in plain use, and a tenant could then not delete the volume.

**Cost.** A volume with a leftover takes 12 s longer to delete, revert, rebuild or transfer. If one of its gateways stays away, an operator must detach it. A host that is cut off from all its gateways for longer than the watch still looks like one that has gone.

**Tests.** The two `test_a_deletion_spares_a_guest_*` in `drivers/cinder/tests/test_races.py` cover it.

## A host that stays cut off

This is open, and `writers::uses::a_host_that_is_cut_off_from_its_gateways_keeps_its_attachment` shows it. A host that is cut off sends just what one that has crashed sends, which is nothing, so no length of watch tells them apart.
The only safe rule is to refuse unless the host was seen to leave in order. That fact must outlast the gateway's restart and a failover, and a use's record in version 10 has no place for it.
It would also make an operator detach every volume of every host that crashes. This was reasoned, and not built.
