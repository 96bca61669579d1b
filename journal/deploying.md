# Following the guide under systemd and libvirt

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
