# Cinder deleted a volume under a guest whose gateway was silent

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. An administrator had reset the volume's state, and the guest's only gateway paused for 3 s.

**Cause.** The driver took an empty list of clients for proof that the attachments were leftovers, and ignored `silent_gateways`. A client could also arrive between that list and the detach.

**Fix.** The controller decides, in one detach with `if_unused` that ends all attachments or none. If one of them is an operator's, none is ended, since the deletion would be refused anyway.

The controller cannot see a host that is between connections, as after its gateway's orderly restart. So the driver first watches for 12 s, which is longer than Linux's usual 10 s between tries.
All of the attachments' gateways must run and answer throughout, with no client. The watch can only refuse.

With real processes, `if_unused` alone spared a guest whose gateway was paused or killed, at once, after 15 s and after a failover. It did not after SIGTERM. With the watch, the guest was spared in all of these.

Never ending a leftover would be simpler. But two detaches at once [leave one](cinder-calls-at-once.md) in plain use, and a tenant could then not delete the volume.

**Cost.** A volume with a leftover takes 12 s longer to delete, revert, rebuild or transfer. If one of its gateways stays away, an operator must detach it.

**Tests.** The two `test_a_deletion_spares_a_guest_*` in `drivers/cinder/tests/test_races.py` cover it.

## A host that stays cut off

A host that is cut off sends just what one that has crashed sends, which is nothing, so no length of watch tells them apart. Once its keep-alive had run out, it was on no list.

**Fix.** A gateway tells the controller of each attached connection that ends, and whether it ended in silence: no keep-alive, no answer to a probe, or a time-out of TCP, which covers NBD too.
The volume's record notes a silence, [as it notes the writing host](nvme-hosts-take-turns.md#the-first-host-was-not-there-to-be-seen), and `if_unused` is refused while it does.
The note ends with the attachment, with `weir volume evict --all`, or when that host hangs up.

At first any connection with a higher token ended the note. An independent test at 11d2111a showed that a gateway which had lost its session thus erased it, and that a hang-up on the older path did not.
A connection that a gateway drops for its own trouble now counts as silent, and one that it drops as it stops counts as nothing.

To refuse unless the host has shut its controller down was rejected. Every client in user space that is killed would then need an operator.

**Cost.** A leftover attachment of a host that has crashed needs `weir volume evict --all` or a plain detach. Each attached connection ends with a call.

**What was left.** The gateway must live to see the silence, which takes 15 s with NVMe and 90 s with NBD. A cut that resets the connection looks like a hang-up, and only the drivers' watch covers that.

**Test.** `writers::uses::a_host_that_is_cut_off_from_its_gateways_keeps_its_attachment`, which also restarts the gateway and the controller. No test has the time-out of TCP.

## A reset looked like a hang-up

**Fix.** The rule that we had rejected now holds for NVMe, whose hosts are kernels. A host is noted when it connects, and the note ends only when it [has shut its last path down](nvme-hosts-take-turns.md#absence-was-taken-for-a-crash). So no gateway has to see how a path ends.

**Cost.** A leftover attachment also needs an operator if its host disconnected while it reached no gateway, or died together with its gateways. `weir bench` now shuts down when it is done.

**What was left.** NBD kept the old rule, since a killed QEMU closes its connection just so. In 0.4.0 [only a goodbye ends a use](../uses-and-names.md) there too.

**Tests.** `a_host_whose_connections_were_reset_as_it_was_cut_off_keeps_its_attachment` was an expected failure. `a_host_keeps_its_attachment_if_its_gateway_restarts_before_it_is_seen_to_be_cut_off` has the other case.
