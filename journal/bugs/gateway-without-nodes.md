# A host kept going back to a gateway that reached no node

An independent test of the protocols found this at 4c34823a. The preferred gateway still reached its controller and its host. The disk stood still for 30 s in every 40, and status had no warning.

**Cause.** A gateway made way only when it had no lease, and called its path optimized whatever its state. Nothing in it knew that all nodes were out of reach.
For the same reason such a gateway kept a shared volume, and so stopped that volume's clients at every other gateway.

**Fix.** Each thread judges that in one place, `cell/reach.rs`: some node is overdue, all are probed, and nothing comes from any for 3 s in which the controller answers and says that they are up. One node is enough, since it relays for the others. While that lasts:

- A path that has a standby is reported as inaccessible, and is disconnected if it has commands. Linux's `__nvme_find_path` passes over such a path, also after it has connected again.
- A volume for which another gateway's requests wait is given back, unless that would cost the writer of an ordinary volume its connection.
- Status has a warning `gateway_waits`.

To call the path merely non-optimized was rejected, since the standby is that too, and Linux takes the first of equals. The last path stays accessible, so a wrong judgement cannot leave a host with none.

**Cost.** A host that has connected only the first of its attachment's paths loses up to 10 s more to such a cut, since it must connect again.

**What is left.** A gateway whose probes pass while its large packets are lost is not noticed by this.

**Tests.** `a_gateway_that_reaches_no_node_sends_its_host_on_and_keeps_it_away_until_it_does` and `an_owner_that_reaches_no_node_gives_a_shared_volume_to_a_gateway_that_does`, in the simulator's `gateways::linux_hosts`.
