# The Cinder driver and the Proxmox plugin
<!-- Control and operation: how Cinder and Proxmox attach without saying why, and what has been run with their real code -->

Both store nothing, speak to [the API](http-api.md), and give each host one attachment, whose key is the host's name.

## Decisions

- **A second host always gets a migration's attachment, and never a forced one.** Neither platform says why it attaches. A live migration, a backup on another node and a restart after a crash look alike. A migration's attachment
  suits all three: it harms nobody until it writes, and then fences the old host.
- **Proxmox makes a node's attachment anew if a later one exists, and no program has the disk open.** Otherwise a guest that had failed over without writing, and then migrated back, would lose its target at its next write.
  Cinder cannot do that, since Nova asks again for the source's connection during a migration, and it needs to less, since it ends the attachment of a host that is evacuated.
- **A leftover attachment is ended only if the volume has no client.** The first version of the Cinder driver ended them all before a deletion. A volume whose state an administrator had reset would have been taken from a running guest.
- **The Proxmox storage is shared whatever its configuration says.** Proxmox migrates any other by copying each disk and deleting the source.
- **Images go through a raw file and `qemu-img` over NBD.** Converting straight into the volume would save the file, but Cinder's checks of an image's format are bound up with its own conversion.
- **Proxmox's snapshots cannot be mapped,** since NVMe/TCP serves only attachments. So there are no containers, whose backups need that, and no full clone of a snapshot.

## What was run

`make test` runs both against a real cluster, with stand-ins for the platform and for the kernel's NVMe host. These were run once each besides:

| With | Result |
|---|---|
| Cinder 29, Keystone, Glance, and Tempest 47 with its Cinder plugin, on the installed package | 208 passed, none failed, and 23 were skipped, mostly for lack of Nova and of a backup service. A first run, before gateways served NVMe/TCP, had the same figures, so these tests attach nothing |
| That Cinder, and os-brick on Linux 6.12, with a script in the place of Nova | Two paths, fio with verification, growth while attached, a migration that fails and one that succeeds, and multi-attach with two guests on one host all worked. One kernel played both hosts |
| Proxmox's `pvesm` and `PVE::Storage` 9.1.26 on Linux 6.12, with the installed package, and stand-ins for the cluster file system and the task runner | Adding the storage, allocating, two paths, fio, snapshots, growth while open, rollback, a template, clones, renaming and freeing worked. `pvesm free` itself needs the real task runner, so the library's function was called |

The real kernel found two faults that the stand-ins had hidden. The file that deletes an NVMe controller cannot be opened for reading too. And a disk that had just been closed still looked open, presumably because udev was probing it,
so deactivating left it connected. A disk now counts as in use only if it stays open for two seconds.

## Finer rules of the Cinder driver

This is the detail behind [the manual's page](../docs/guide/openstack.md), as it stood at release 0.4.0.

A retype changes the policy and the caps in place. One to or from multi-attach needs `--migration-policy on-demand`, and copies the volume, zeros too.
Without that flag it fails, and Cinder may show the volume as multi-attach all the same. A second guest is then refused.

- **With several [cells](../docs/guide/cells.md),** each is a pool, such as `weir-cell-1`, and a clone stays in its source's. The pool with the back end's name has the older volumes and some new ones, in any cell, and shows the room of the cell that fills first.

- **The guests of one host share its attachment** of a multi-attach volume. If another guest is attaching just then, or is shelved, a detach leaves it. It then ends within a minute of the last guest's record, unless the host is still connected.
- **An attachment that Cinder has forgotten** is ended before a deletion, a revert, a rebuild from an image or a transfer, once its gateways have had no client for 12 s. If it has one, or a gateway is away, the call is refused. `weir volume detach` ends it anyway.
