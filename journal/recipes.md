# Recipes for the chores
<!-- Control and operation: the chores under TLS, tried with a real libvirt, and how tests run them -->

An independent review tried 0.2.0 as an operator would. It had to work out for itself how to import an image, migrate a guest, grow its disk, back up under TLS,
move a volume, keep a second copy and retire a controller's machine. [The recipes](../docs/guide/recipes.md) now have those. This entry says how each has been run, and what that found.

## Scripts, and not commands

| Option | Verdict |
|---|---|
| `weir volume import`, `export` and `move` | No. They would need qcow2 and the other formats, and only QEMU can copy a disk that a guest is writing |
| Print QEMU's options in place of the `nbds://` URI | No. Programs read that line, and QEMU needs an `--object` besides the name. `attach` now names the export and the page on standard error |
| Let the packaged gateway listen beyond loopback | Not needed. A machine for chores gets its own |
| For the second site, commit a layer onto the far volume across the network | No. One site would hold a key of the other, and a port would have to be open. The backup files are sent instead, and applied there |
| Shell blocks with a few shared functions, which tests run as they are written | Chosen |

A migration finds a disk in the guest's description by its attachment's token, and not by the volume's name. After a move or a rename the export has an old name, which may by then be another volume's.

## How each has been run

**By hand, once:** thirteen machines, each a set of namespaces with its own Debian 12 root and address, on one busy host. They had the package, real `weir join`, etcd and SSH, and libvirt 11.3 with QEMU 10.0
from the backports, without KVM or AppArmor. A script ran the units' command lines as their users, in place of systemd. The blocks of the deployment guide built the cluster.
Four guests wrote, read back and compared blocks throughout, and none saw an error or a wrong byte.

**In `make test`:** `tests/real/recipes` runs every block. A stand-in for `virsh` gives a real QEMU with a Linux guest the monitor commands that libvirt would, and that QEMU has only a hypervisor's key.

| Recipe | By hand | In `make test` |
|---|---|---|
| Importing an image | With qemu-img 7.2 | qcow2 and raw, with a size that is no multiple of 512 |
| Importing a running disk | Real `virsh blockcopy`, of 50,000,384 bytes. libvirt changed the saved description too | With the stand-in |
| Migrating | Real `virsh migrate`: four that succeeded, one that failed, and a plain one, which was refused | With the stand-in: one fails and one succeeds |
| Growing | Real `virsh blockresize`, of a busy disk and of a suspended guest's | With the stand-in |
| Moving | Real `virsh blockcopy`, twice, but **within one cell.** The `nbdcopy` variant too | With the stand-in, between two cells |
| Backups | With the backup role | With that role, and also without TLS |
| A second site | Into another volume of the same cluster | Two clusters with their own authorities, and a volume that grows |
| Retiring | With a machine that was running | Under load, and with a dead machine. Shell functions stand in for SSH, systemd and `weir join` |

## What it found

| Seen | Done |
|---|---|
| The URI that `attach` prints has 127.0.0.1, and the bundle's certificate had only `localhost`. So libnbd refused the gateway | A bundle's gateway certificate has both |
| A new disk took a new bundle, and so the authority's key, or a `chown` that no page gave | `weir join` takes disks without a bundle, and the node's error says so. By hand, the same `disk add` then succeeded |
| `virsh blockcopy` of 48 MiB of data in a 1 GiB disk stored the whole GiB. That disk lacked `discard='unmap'`. One that had it stayed at 3.1 MiB of 64 | The page says so. Weir is right to store zeros that a client asks it to keep |
| `blockresize` said `Cannot grow NBD nodes` for as long as the guest made no request. QEMU connects again only when it has one | The recipe repeats the command, and says what to do about an idle disk |
| With its gateway stopped, a guest was paused after 120 s. Once the gateway was ready, it took 13 tries of `virsh resume` in 14 s. QEMU's `nbd/client-connection.c` doubles its sleep between tries, up to 16 s | The guide says to wait 20 s |
| The README promised another gateway within seconds, though an NBD guest has only one | It now says that of volumes, and says what a guest does |
| Our first `json:` name had the NBD driver at the top, where `-f raw` overrides it | It is under `file` |
| After the retirement, two gateways that had not been restarted still had the old address | Nothing: status named both |

## Two tenants on one hypervisor

In the run by hand, guests of three tenants ran on one hypervisor, set up by the guide. As the user `libvirt-qemu`, with that hypervisor's key:

| Tried | Result |
|---|---|
| `volume delete`, `detach`, `attach --force` and `list` | Each was refused: `hypervisor 'h1' may make no call here` |
| Opening the other hypervisor's attachment, a volume by its plain name, or a snapshot | No such export. The other hypervisor's own key opened its attachment |
| Listing exports | None |
| Reading the gateway's key | Permission denied |

Every QEMU on a hypervisor has the same key, so one that is taken over can open its neighbours' attachments if it learns their tokens. Those are in their command lines.
