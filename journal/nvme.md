# NVMe/TCP, and a write that is retried on another path
<!-- Volumes: NVMe/TCP with several paths, and why a path is closed to keep a retried write from landing late -->

Stock OpenStack cannot attach NBD, Proxmox cannot grow a running NBD disk, and a guest with one path stops when its gateway freezes.
NVMe/TCP mends all three. It also brings a host that retries a write on another path at once. An earlier study held a write up on one path,
and Linux's own target let it replace acknowledged data in 3 runs of 3. [The guide](../docs/guide/nvme.md) says what was built.

## The probe has gone

Up to 9b51ceec, a path that was too old to write was reopened in place after a probe, as the next sections tell. Its proof rested on one line of Linux.
A host that repeats a write on another path and keeps the first still answers the probe, and its second late write landed. NVMe's own time limits bind only hosts that obey them.

So the path is now closed, as an NBD connection is, which needs nothing of the host. To keep the probe for hosts that an operator declares to be recent Linux was rejected: a wrong declaration would lose data in silence, and two ways would have to be tested for good.
That deleted the probe, the swap of tokens inside a session, an eviction's list of former tokens, and the writes that were kept for hosts without multipath.

**The way back needed one addition.** A returning preferred path is opened while the host still writes through the standby. So it would be closed at its first write, and again after each reconnect, for as long as the guest kept writing.
It now claims before its handshake ends, which is safe at any time. To call the standby optimized instead would have left every disk on its standby after a rolling restart.

**So did a migration whose source never stops writing.** The audit's trial `paths` had its target starve for 60 and 75 s, since a host repeats its write some time after its Connect. The source's claims now wait for 2 s once such a target is back.

**It costs** the host's reconnect delay at each change of path, at a migration's first write, and at each first overwrite of another's bytes on a shared volume. That is 1 s with the printed commands and with Proxmox, and 10 s with OpenStack unless a rule of udev lowers it.
A host without multipath uses up one of a command's five retries each time.

**Wrong guess: that the holds of whole shared volumes could go too.** Without them, one of 30 such hosts that wrote one block needed 22 tries. The hold now comes before the Connect is answered, for a host that lacked multipath when it was last here. Hosts can wait there for 40 s, in place of 5 s.

### Replaced tests

| Test | Successor |
|---|---|
| The expected failure `writes_do_not_land_if_their_host_has_repeated_them_elsewhere_and_kept_the_path` | It passes, in eight cases in place of one |
| `an_answer_to_a_probe_that_arrives…`, `a_request_for_an_event_that_was_held_up…`, `a_host_that_does_not_answer_a_probe…`, and three planted bugs of the probe | That same test. Its host answers everything, which is the worst that those could do |
| `a_host_changes_paths_at_the_cost_of_one_write…` | `…at_the_cost_of_one_new_connection…`, with exact counts as before |
| `an_eviction_finds_a_host_whose_session_has_been_reopened…` | `an_eviction_finds_every_path_of_a_host…`, which also wants its reads to fail |
| `hosts_without_multipath_that_overwrite_each_others_blocks_use_up_no_retries` | `hosts_that_overwrite_each_others_blocks_all_get_their_writes_done`. **It is weaker,** since it allows the five retries that Linux does. No path can be closed without using one |
| `the_old_writes_of_hosts_that_connect_again…` | Its hosts have now really been connected before. Its neighbour gets its reconnect delay on top of its 1 s, and each host ends with a read, since an overwrite would close its path |
| The expected failures `thirty_slow_hosts…` and `a_host_that_has_rested_since_its_gateway_restarted…` | Both pass. The first one's hosts have now really been connected before |
| The audit's trial `held-path` | It holds up the path over which its first write has gone. It used to hold up the one that it had chosen, which that write may now close. Its host then waited 20 s on a new path behind the trial's own block |
| The seeds' check that some write was sent back | That some write on a superseded path was shut out. The checker now also knows when an NVMe path is superseded, and wants none of its writes acknowledged |

The other scenarios keep their scenes, limits and demands. Their hosts connect again where they used to send a write again.

## Keeping the late write out

One controller, with all its queues, is one session. The rule for NBD closes a connection at a write if another has written since it was opened,
and a standby path was always opened long ago.

| Option | Late write | What a change of path costs | |
|---|---|---|---|
| No rule, as in Linux's target | Lands | 59 to 66 ms | Measured in the study |
| Close the controller, as for NBD | Kept out | 10.1 s, which is Linux's delay before it connects again | Measured in the study, on a model |
| Reopen in place, and trust a keep-alive | Lands, since the keep-alive may have been held up too | | Argued |
| Reopen in place, and then probe | Kept out | 61 to 76 ms on the model. Here the longest request took 120 to 325 ms, and 200 to 270 ms with no fault | Built |

The argument rested on one line of Linux, which sends the next request for an event only while the
controller is live. That was read in the patch that added the line in 2022, and in later sources. An older kernel has not been tried.

**The held writes are sent back, and not carried out.** The study's model let them go on after the probe. Two things spoke against that, and it was not built:

- When the preferred gateway returns, the last writes on the standby are still in its sockets. To carry them out would take the volume back from the preferred
  gateway, which would drop that one's writes in turn. A write that is sent back goes to the host's best path, so the standby never claims.
- A write that has failed in a group has no data any more. To keep it for every write would pin the buffers that small writes share.

It costs one more round trip for each change of path. A write that may have been applied is also never repeated by the gateway. The host decides, as an NBD client does.

**Any write that fails with the connection intact takes the same way.** That includes one whose permit was revoked, and a conflict on a shared volume. Each is then followed by a
new fencing token before anything is repeated, so the argument for NBD carries over whole. So a migration's target and the VMs of a shared volume never connect again.

**The token is swapped inside the session.** A new session would have had to take over the queues, the room that is reserved for data that has been asked for, and
the readers' waits. The swap needs only that no write is under way.

## What the simulator showed

Its host can hold each connection up by itself, also after it has closed it. Three bugs were planted (`crates/testing/sim/plants/nvme-*`):

| Planted bug | Scenarios that see a stale block | First random seeds | Present seeds |
|---|---|---|---|
| No probe | 3 | None of 70 | 3 of the first 29 |
| The probe comes before the reopening | 1 | None of 97 | 3 of the first 68 |
| A request for an event that was sent earlier counts as the answer | 1 | None of 80 | Not run. No seed makes a volume grow, which it needs |

**Wrong guess: that holding connections up at random would be enough.** The first seeds found none of the bugs. A burst of writes left in one piece, so all of it was held
and sent back together. And the hang-up of any other queue ended the session before a late write arrived. Now what is held trickles out by halves, and every hang-up is late.

**One held-up write proves nothing either.** It has the session reopened, and is itself sent back, even with no probe. Only a second one can land. So the test with Linux holds two,
and goes on sending keep-alives for the host that has gone.

With no planted bug, no seed of 232 saw a wrong byte. Three got stuck in the recovery of metadata or on a node without disks, with no client involved.

## With Linux as the host

Linux 6.1 under emulation ran fio over two paths, one of them with digests. These are the longest requests in two runs, on a machine with three times as much work as cores.
The second run had capsules of 8 KiB, so that Linux's larger writes were asked for. No test does that routinely.

| | First | Second |
|---|---|---|
| No fault | 203 ms | 266 ms |
| The preferred gateway is killed | 6.5 s | 6.2 s |
| It comes back | 232 ms | 119 ms |
| It is frozen | 11.1 s | 10.6 s |
| It thaws | 325 ms | 120 ms |
| It is stopped | 323 ms | 129 ms |

A killed gateway costs its lease. A frozen one costs Linux's wait for a keep-alive, which had been expected to be 7.5 s at most. The lease has run out by then.

## Speed

`weir bench` took turns with both protocols on one attachment, over loopback TCP, with four nodes on tmpfs and 8 cores. Each run took 2 s. The other cores were overloaded, and
runs differ by a third, so the result is only that neither protocol is measurably faster.

| Requests | Depth | Runs of each | NBD, op/s (range) | NVMe, op/s (range) |
|---|---|---|---|---|
| 4 KiB reads | 1 | 4 | 16,400 (13,700 to 17,700) | 15,400 (14,900 to 17,400) |
| 4 KiB reads | 64 | 4 | 168,000 (135,000 to 186,000) | 194,000 (162,000 to 206,000) |
| 4 KiB writes | 1 | 4 | 4,400 (3,900 to 4,800) | 4,400 (4,200 to 4,600) |
| 4 KiB writes | 64 | 4 | 38,100 (34,500 to 41,900) | 34,700 (30,900 to 37,600) |
| The same, again | 64 | 12 | 38,000 (26,800 to 48,100) | 40,200 (31,000 to 51,900) |
| 1 MiB reads | 8 | 4 | 1,260 (1,170 to 1,320) | 1,330 (1,260 to 1,450) |
| 1 MiB writes | 1 | 12 | 232 (190 to 287) | 232 (199 to 273) |
| 1 MiB writes | 8 | 4 | 556 (535 to 623) | 585 (485 to 728) |

A later build was measured in pairs, on 8 cores of its own beside a busy machine. The ratio is the geometric mean of NVMe over NBD, with its 95% interval. First came ten pairs of 1 s, in turn.

| Requests | Depth | NBD, op/s (range) | NVMe, op/s (range) | Ratio | NVMe with TLS |
|---|---|---|---|---|---|
| 4 KiB reads | 1 | 12,000 (8,700 to 16,800) | 11,200 (7,100 to 17,200) | 0.94 (0.69 to 1.28) | 14,100 |
| 4 KiB reads | 64 | 198,000 (116,000 to 247,000) | 168,000 (88,000 to 208,000) | 0.85 (0.72 to 1.00) | 160,000 |
| 4 KiB writes | 1 | 10,300 (8,400 to 12,600) | 10,900 (5,000 to 12,500) | 0.93 (0.81 to 1.07) | 10,300 |
| 4 KiB writes | 64 | 98,000 (76,000 to 116,000) | 104,000 (76,000 to 110,000) | 1.05 (1.00 to 1.11) | 100,000 |
| 1 MiB reads | 8 | 2,610 (2,500 to 3,750) | 2,680 (2,350 to 3,150) | 1.00 (0.94 to 1.08) | 1,910 |
| 1 MiB writes | 8 | 1,120 (940 to 1,300) | 1,090 (970 to 1,310) | 1.01 (0.97 to 1.04) | 1,100 |

Another 33 pairs of 0.5 s gave 0.90 (0.78 to 1.03), 0.95 (0.88 to 1.03) and 1.01 (0.94 to 1.09) for the first three rows. **More pairs hardly helped, but running both at once did,** since the noise then hits both.
Each protocol had a gateway and a volume to itself, and they swapped those after each of 28 runs of 2 s.

| Requests | Depth | Ratio |
|---|---|---|
| 4 KiB reads | 1 | 1.01 (0.98 to 1.04) |
| 4 KiB reads | 64 | 0.95 (0.93 to 0.98) |

So many small reads at once are really a few percent slower. A profile of both at once had a gap of 2.5%, and no place to mend. The gateway spent 7.0 µs on a read over NBD and 7.3 µs over NVMe.
Two thirds of the difference were in the kernel, and NVMe's parsing and encoding took about 30 ns more than NBD's. A read has 120 bytes of headers in place of 56, and is answered in two units in place of one.
A host can ask to do without the second, but Linux does not by default, so the benchmark does not either.

Both read their sockets with the same code, and share the batches. **A capsule holds a whole write,** where Linux's target takes 16 KiB, so no write waits a round trip to be asked for.
What that gains by itself was not measured.

## Smaller decisions

- **Data that has been asked for can deadlock a reader.** It has room, and lies behind commands that lack room. So those commands wait in a backlog while any such data is due, and otherwise the socket is not read.
- **The NQN holds only the attachment's token.** With the volume's name in it a connection would save one call, but a rename would give a host two subsystems with one UUID.
- **A gateway reports its portal in its renewals.** It joins before it knows the cell's version, so an older controller could not read it there.
- **Each gateway is told a volume's size again in every term.** Linux does not use a path whose size differs, and a notification dies with its controller.
- **A gateway without a lease disconnects a waiting host,** unless it is the attachment's last. It still answers keep-alives, so Linux would wait 30 s.
- **An attachment with several gateways cannot accept late writes.** On a shared volume only the one gateway kept its connections from overtaking each other.
- **Weir's own host was refused at first,** and the simulator could not show it. On one machine a Unix socket stands in for loopback, and has no address to check.

TLS with pre-shared keys came later, and has [its own entry](nvme-tls.md).

## Finer rules for hosts

This is the detail behind [the manual's page](../docs/guide/nvme.md), as it stood at release 0.4.0.

A gateway that listens on all addresses tells hosts the one from which it reaches the first of those networks, or else its machine's name.

To take the disk away, run `nvme disconnect -n NQN`, and then `weir volume detach`. A host whose attachment has ended is told not to connect again. Linux 6.12 then deletes the disk. Linux 6.1 keeps trying, and is shown at its second try that the disk is gone. If a gateway has restarted in between, that disk's requests wait until `nvme disconnect`.

`--accept-late-writes` [spares them that](../docs/design/abandoned-writes.md#clients-that-cannot-connect-again), but only with one gateway.

A host that has connected before `weir upgrade finish` keeps one address in each portal's network, for as long as that attachment lasts.

Only a gateway that has served a host since its own start can tell it that its attachment has ended. At any other, the host keeps trying until `nvme disconnect`. To replace a key, make a new attachment.

| The gateway in use | The disk stalls for the reconnect delay, and | Because |
|---|---|---|
| Is stopped or restarted | Under 0.5 s | It tells the host first, and hands its volumes back |
| Is killed | About 3 s | Its lease must run out, unless it is started again sooner |
| Freezes, or its machine dies | About 11 s | Linux waits for a keep-alive, with a `--keep-alive-tmo` of 5 s |
| Is cut off from the cluster, and not from the host | Under 10 s | It disconnects the host 2 s after its lease has run out, unless it is the attachment's last |
| Reaches its controller, but no node | Under 10 s | It disconnects the host after about 5 s, and calls its path inaccessible until it reaches a node, unless it is the attachment's last |

Linux drops a path when a command has taken 30 s, and cannot connect again without a controller. So a gateway has a host with multipath send such a command again in time, whether it waits for a controller or for a cap. Under a cap the command keeps its place in the line, however long that is.
Only if the fault may be the gateway's own, and there is a standby, is the path left to time out.

| | |
|---|---|
| Growth | Every path reports the new size at once. A gateway that reaches no controller reports no size: a scan fails after 10 to 20 s, the disk stays as it is, and the host is later told to scan again |

- A gateway changes the key of a queue with TLS after 2^38 records, which hold up to 4 PiB. Linux then drops that path, and connects again.
