# Following only the guides, from bare machines to a replaced node
<!-- Control and operation: what confused a reader who had only the guides, and what was mended -->

A model that had read only the README and the guides deployed release 0.4.0 with credentials, and made mistakes on purpose.
Its machines were namespaces, and its disks were loop devices. A script ran the units' commands as the units' users.
So the package, systemd's sandbox, udev and libvirt were not tried.

## What it did

It joined eight nodes, five etcd members, three controllers, a hypervisor and a mover. An emulated QEMU guest then wrote 600 files to a volume, and synced each. While the guest wrote, the reader did these things:

- It backed the volume up to a folder and to MinIO, and restored both backups, one of them also instantly. Other guests found the files in all three volumes intact.
- It killed a machine that had a node, a standby controller and an etcd member, and replaced it by the runbook.
- It drained another node and replaced its disks, and joined a ninth.

The guest saw no error. A last backup was restored, and all 600 files had the checksums that the guest had printed as it wrote them.

## What confused it, and what was mended

| What happened | Mended in |
|---|---|
| The only QEMU line for a guest fails in a cell with credentials, with `Unknown protocol 'nbds'` | [Volumes](../docs/guide/volumes.md#guests) gives the options for TLS, and the deploying guide leads there |
| A new node with a used disk says to give `--overwrite`. `weir join` has no such flag, `weir disk add` does not know the node yet, and `wipefs` does not help | [Deploying](../docs/guide/deploying.md#3-join) says where the flag goes |
| `weir node rejoin` leaves a used disk out, and no guide named its `--overwrite` | [The runbook](../docs/guide/runbook.md#a-node-is-dead) |
| The runbook says to join a replaced machine, which starts its etcd empty, and also that a member must not be started empty | The runbook gives the order, and the error to expect |
| No page said that the bucket must exist, what an endpoint looks like, or who must reach it | [Backups](../docs/guide/backups.md#setting-up) |
| The folder `/srv/weir-backups` read as an example, but the mover's unit allows only that one | Backups |
| A restored volume is said not to exist until it has been attached | [Backups](../docs/guide/backups.md#using-them) |

## What it found in the program

`weir join` took one disk as both spindle and flash, and now refuses that. The message about a used disk now says how to erase it, and where a new node takes its flag. A backup target's errors begin with their cause, without the server's whole XML. `weir plan` no longer mixes TB and TiB.

`weir join` still accepts a disk that is not blank, since a machine may join before `weir node rejoin --overwrite`. A new node then exits at every start, and only its log says why.
