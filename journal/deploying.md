# Following the guide under systemd and libvirt
<!-- Control and operation: following the guide under systemd and libvirt, and the package -->

The deployment guide had never been followed under systemd, or with libvirt.
We followed it block by block in containers, with a guest that wrote throughout.
This entry lists what went wrong, and what was changed for each.

The guide had been run on separate VMs that had no systemd, and its libvirt step not at all. So it was run again, block by block,
in `systemd-nspawn` containers, with a libvirt guest that wrote and checksummed files throughout. The units started as they were.
These went wrong:

| Seen | Done |
|---|---|
| With the guide's seven nodes, losing one refused **every** write once data was in 4+2 stripes: six nodes leave nowhere to rebuild | That is the promise at work, so the guide now has eight. With eight, the guest wrote on |
| With the hypervisor up 80 s before the storage, its guest failed to start: the gateway ends a handshake after 60 s, and `Before=libvirtd` waited only for the process | `weir-gateway-ready.service` holds libvirt back until `/ready` answers. In the gateway's own unit, that wait would also have hung `systemctl start` on any mistake |
| libvirt 9.0 took the disk and dropped its `reconnect` line. A gateway's restart then gave the guest I/O errors | The guide installs the backport. With 11.3, a restart and a SIGKILL of the gateway were pauses |
| The tenant's key was in a place that libvirt's AppArmor profile does not list (read, not run) | It is under `/etc/pki/qemu` |
| A directory in front of controllers that lacked `--cell` made the gateway find no volume, while status said "Healthy" | `weir status` asks each cell what its directory would, and warns |

That run was on ten Debian 12 containers on one machine, with 3 GB of plain directories for each node. A guest under libvirt 11.3 wrote through the loss of a machine and
a restart of every unit. The runbook's blocks, a full cluster, a power cut and the directory's unit (with one cell) were run there too, but not the loss of etcd's majority.
The containers had no AppArmor or KVM, and the power cut was a kill, which loses no unsynced write.

## The package, and `weir join`

Half of the guide copied files, made users and wrote udev rules. A package now does the part that is the same everywhere, and `weir join` the rest, from one file that
`weir ca bundle` makes. The guide went from 208 lines and 1,546 words to about 100 lines and 700 words. Some of that moved: the notes on disks to `operations.md`, and several cells to `cells.md`.

- **A file, and not a token that is traded for credentials.** A token would need the authority's key on a machine that is always reachable, and it is meant to be on none.
- **debhelper packs a binary that cargo has built.** Debian 12's own Rust is too old for a source package. So this package could not go into Debian itself. Its maintainer's address is a placeholder.
- **An upgrade restarts nothing,** since a tool that upgrades all machines at once would otherwise stop the cell. Purging removes, by name, only the files that `weir join` wrote.
- **Settings are read as people write them, and packed as systemd reads them.** A byte order mark, `export`, a comment after a value and a space after a comma each have one plain meaning, so refusing them would only cost a round trip.
  Flags are checked by the role's own parser, so the two cannot drift apart. A name within two letters of a known one is refused, and any other is passed on.
- **Hosts to listen on are variables of their own.** Letting a later flag override the unit's was the alternative. But one machine's `CONTROLLER_FLAGS` would then have had to repeat the whole cell's.

| What | How it has been run |
|---|---|
| lintian; installing, joining, mistakes, joining again, upgrading and purging | `tests/real/package.rs`, in a clean Debian root in which systemd does not run |
| The units' command lines, on loop devices, with a disk that dies | `tests/real/deployed.rs` |
| The guide's blocks, up to libvirt | Once by hand, on ten containers with their own systemd and addresses. Disks were files under `/srv/weir`, and etcd was installed already. QEMU wrote 32 MiB over TLS. A reinstall left the processes running. The package was then purged from all nine machines, and after they had joined again the data read back |
| udev's rules, RAID sets and network disks | Never. |
| The libvirt step, with the package and a hypervisor's key | Once by hand: see [recipes](recipes.md) |

## Under systemd, with Prometheus

The guide's blocks were run again, and then those of [monitoring](../docs/guide/monitoring.md#prometheus-and-its-alerts). There were ten Debian 12 containers, each with its own systemd 252 and address,
the package of a release build, and no unit edited. Disks were small file systems in memory under `/srv/weir`. Debian's Prometheus 2.42 scraped all twelve processes every 15 s, with the packaged rules.
Each state was brought about once, on a machine that was overloaded by other work.

| State | Alert | Fired after |
|---|---|---|
| The gateway of an attachment is stopped | `WeirGatewayMissing` | 57 s |
| A standby is stopped | `WeirStandbyDown`, and `WeirProcessNotReady` | 149 s, and 315 s |
| A firewall keeps one node from a standby | `WeirStandbyUnreached` | 148 s |
| A member of etcd is stopped | `WeirEtcdMemberDown` | 149 s |
| Three of the five are stopped | `WeirNoActiveController` | 76 s |
| A node's disks take 3 s, under load | `WeirSlowNode` | 167 s |
| The cell is filled until a loss could stop writes | `WeirLossWouldStopWrites` | 108 s from when the warning had lasted for 20 s |
| It is filled to the end | `WeirWritesRefused`, and `WeirNearlyFull` | 9 s, and 608 s |
| A disk fails | `WeirDiskLost`, and `WeirDiskErrors` | Within 69 s |
| A node is stopped, with `--rebuild-after 1m` | `WeirNodeLost` | 68 s |
| The data grows steadily | `WeirFillingUp` | 177 s, **in a build whose hour of history lasted 20 s.** The real one needs three hours for a trend |

`WeirEtcdNearlyFull`, `WeirBlocksLost`, `WeirRepairStalled`, `WeirSlowReads`, `WeirNeedsAttention` and the two alerts about certificates were not brought to fire there.

A role was frozen with SIGSTOP, and systemd replaced the gateway after 12 s, a node after 28 s, and the active controller and an API server after 57 s each. No watchdog struck otherwise,
not even in almost two minutes without a majority of etcd. The directory's unit was not run.

| Seen | Done |
|---|---|
| The page's example scraped a node on the controller's port, had no gateway, and did not say where the rules are | It has the two blocks that were run |
| `weir join` with new settings said that the machine "runs" its roles, and HTTP stayed on loopback | It says that they need a restart |
| Nothing started the keeper of etcd's revocation list again, so a member would have gone on with an old list | The keeper holds one end of a pipe, and the kernel sends etcd SIGTERM when that closes. With the keeper killed, systemd had both back within 8 s. To make the keeper etcd's parent was the alternative, but the process that a supervisor signals would then not be etcd |
| The page said that every unit has a watchdog, and etcd's has none | The page says so. A member that is being defragmented answers nothing either, and must not be killed |
| Status warned for a moment that a loss could stop writes, while a cell of 16 GiB was being filled fast and was 49% full | Nothing. Two scrapes of that whole fill had it, and the alert waits for two minutes. [The cause](bugs/false-warning-of-a-loss.md) was found later |

**etcd 3.6 has still not been run.** No package of it was at hand. With 3.5.16 from Debian 13, twenty real tests of revocation and of spare parts passed, once. That 3.6 takes the list as DER rests on reading its source.

## Finer rules of labels and names

This is the detail behind [the manual's page](../docs/guide/operations.md), as it stood at release 0.4.0.

By default, nodes with the same `--machine` are one failure domain, and a node without that label belongs to the machine of the other members at its address, or else is its own. Loopback does not count as an address. For a trial on one machine, give the controller `--failure-domain node`. The package labels every node. With eight racks or more, give each
bundle its `--rack`, and add `--failure-domain rack` to `CONTROLLER_FLAGS`. Choose before storing data if you can. A node is turned away if it lacks the label of a level that you have chosen,
or if its label differs from another node's only in case or spaces.

The cell records its failure domain, and a controller that lacks the flag goes by the record. So a cell that was begun by node stays so, and status warns if it has two pieces on one machine.
To raise the level later, label every node, as by joining it again with a bundle that has a `--rack`. Then restart
a controller with the wider `--failure-domain`. It takes over, and extents with two pieces in one domain are degraded until one has been moved.
The new level holds for all data and all new writes once status no longer warns of it.
The level stays as it is while a node lacks the label, or the widest extent would have no spare domain, and that controller's status then says so.
To lower it, give every controller the narrower level and `--lower-failure-domain`, and take that flag away afterwards. A node that returns in
another domain is refused until its pieces have been rebuilt, so drain it before you move it.

An address can pass to another cluster. So give every process and command `--cluster-name`, or `WEIR_CLUSTER_NAME`, with a name that no other cluster has. A controller or a directory
with a name turns away a caller that has another or none, and one without a name turns away all that have one. A command then says so, and a role logs it and keeps trying.
A local cluster draws a name when this release first starts one of its processes, and [the guide](../docs/guide/deploying.md) puts one in `cluster.env`.
Without credentials, a role listens beyond loopback only if it has a name.

To name a running cluster, restart its controllers with the name, then the directory's processes, and then the rest. Nodes and gateways that have joined their cell go on working meanwhile, since they know its store.
A gateway without the name is turned away by the directory, so it acts as [if that were down](../docs/guide/cells.md#the-directory) until you restart it.
The first leader with a name also writes it into etcd, as the key `which-cluster` below the store's prefix. A process without that name never leads that store, and a command without it
neither backs it up nor restores over it. Backups do not hold that key, and a restore leaves it. To rename a cluster, delete it with `etcdctl` once the last process with the old name has stopped.
