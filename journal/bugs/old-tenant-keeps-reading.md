# The old tenant read what the new one wrote (S1)

**How it showed.** An independent review ran `weir volume set-tenant` while the old tenant's gateway was frozen or cut off, with and without a failover, with a
client that held up its handshake, and with the command killed halfway. Each time the old tenant went on reading.

**The cause.** The new tenant was admitted first, and the command then evicted the old one. It counted a gateway without a lease as done. But such a gateway
still forwarded, could be revived without the news, and kept the clients that were in their handshakes.

**The fix.** The order is reversed, and the controller does it all (`ownership/evictions.rs`). It stops tenants' lookups of the volume and its snapshots, and
asks every session until it has confirmed the eviction or has ended. The owner must then release the volume, since a forwarded write may still be on its way and
names that epoch. Only then does the record change. A failover finds the volume unchanged, and begins again from its *next tenant*. A gateway
[serves a client only under the session that admitted it](in-use-at-a-silent-gateway.md), which covers forwarding, handshakes, and a lookup before a join.

**The tests** are `a_change_of_tenant_outlives_its_command_and_its_controller_and_the_old_tenant_s_clients_do_not` and
`a_gateway_that_was_frozen_while_a_volume_changed_tenant_forwards_nothing_for_the_old_one`. The controller has
`a_new_tenant_is_admitted_only_once_a_silent_gateway_s_session_has_ended_and_then_by_the_next_leader`. The handshake is tested
[with a deletion](clients-outlast-deletion.md), since the simulator has no tenants.

**What failed.** At first only shared volumes changed epoch. On any other, the new tenant wrote into an extent that an older backup knew as open, and a restore gave those
writes to the old tenant. `a_backup_from_before_a_change_of_tenant_brings_back_nothing_that_the_new_tenant_wrote` shows that.

**The cost.** A silent gateway anywhere in the cell holds the change up for 7 s, in which neither tenant can open the volume, and it then loses all its connections
in the cell. The volume changes epoch, so an operator's client that is writing may have to connect again. The volume's record has a new field in version 9. Before that is switched on, a failover calls the change off if the command is
gone too, and the volume stays the old tenant's. A gateway that still runs version 8 keeps its faults.

**An independent review** tried commits of 1.3 s, and read this for snapshots, clones, renames, rollbacks and deletions during the change. It found no way for the old tenant to read on.
