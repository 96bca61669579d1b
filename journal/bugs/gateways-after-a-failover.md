# Just after a failover the API listed no gateway, or only one (P79, P96)

**How it showed.** An independent test of the platforms at 4c34823a killed the leader while both drivers attached volumes. 6 of 27 attachments failed, and one got a single path for good, though all gateways ran.

**The cause.** `GET gateways` passed on status, which lists the sessions that have renewed with this leader. Requests that have waited through the failover arrive before those renewals.

**The fix.** The new call `ListGateways` gets no answer while a session of an earlier term has neither renewed nor lost its lease. The Proxmox plugin also waits three seconds for a second gateway, chooses again if one has stopped since the list, and warns of a single path.

**Other options.** Status itself must answer at once, since it explains every other wait. To list the unheard sessions would name gateways that died with the old leader.

**The tests.** `a_new_leader_lists_the_gateway_that_has_yet_to_find_it`, and "a gateway that comes or goes during an activation costs no path" in `drivers/proxmox/t/plugin.t`.

**What it cost.** If a gateway dies together with the leader, the list waits for up to a lease. In a cluster of one gateway each activation takes three seconds more, unless `weir-gateways` names it.
