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
