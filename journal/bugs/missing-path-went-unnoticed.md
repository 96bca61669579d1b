# Status did not name a disk that lacked a path

**Found** with [the same trouble under Proxmox](proxmox-missing-path.md).

**How it showed.** Under OpenStack and Kubernetes, a disk that was attached while one of its gateways was down kept one path. Its guest would stall whenever the other gateway was away, and status said nothing.

**The cause.** Linux tries again only a path that has once worked. Status asked only whether an attachment's gateways ran.

**The fix.** The leader knows each path from the volume's uses. The warning `path_missing` names the disk and the gateway, once no path has been added for a minute. The path is still not connected by itself.

**The cost.** Status goes through the uses of each attached volume. A host that is meant to use only some of its attachment's gateways is warned of too.

**The test** is `status_names_a_disk_whose_host_has_connected_only_one_of_its_paths` in `scenarios::gateways::linux_hosts`.
