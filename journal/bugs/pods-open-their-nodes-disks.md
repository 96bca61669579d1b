# A pod could read and write every disk of its node

**How it showed.** The guide admitted it, and asked for a firewall. A review of the known issues at 7384e329 listed it as never run. It was then shown on 0.4.0, with the unchanged plugins and Linux 6.1 as the node.

The pod was the user 65534, in a network namespace of its own with a fresh, read-only sysfs. In `/sys/class/nvme/nvme0` it read `subsysnqn`, `hostnqn`, `hostid`, the portal in `address`, and `cntlid`. It could not read the kernel's log.
A client with those names, at the address under which the node's traffic left the emulator, read the disk and overwrote a block. The node then read the pod's bytes, and `weir status` said nothing of it. From another address the client was refused. No real network for pods was run.

**The cause.** The NQN was the attachment's only secret, and a host was known by its names and its address. A pod has all of those.

**The fix.** An attachment can have a password of 128 bits, which the host adds to the NQN in each Connect. The subsystem still calls itself by the plain NQN. The CSI driver always asks for a password.

That works because Linux keeps two names. `opts->subsysnqn` is what it was told, and goes into each Connect. `subsys->subnqn` comes from Identify, and is the one that sysfs shows. The check that they agree was removed by a patch of May 2018, before there was NVMe/TCP.
In the source of 6.1.197, the first name reaches no attribute and no uevent. It reaches the log after the statuses "invalid host" and "invalid parameter" for the subsystem's field. So a Connect with a password is refused with "invalid parameter" for the host's field.
Older kernels log it at each new controller: the helper that prefers the second name is from 2021, which we take to mean 5.16. So the node plugin also sets `kernel.dmesg_restrict`. Only 6.1 has been run.

**Other options.**

| Option | Why not |
|---|---|
| In-band authentication (DH-HMAC-CHAP) | `dhchap_secret` was added to sysfs as readable by everybody. 6.1.197 has that mended, but on kernels from before the mending the pod reads the secret too. It also needs Linux 6.0 and a build option, and the guest's kernel showed no such attribute |
| TLS with the attachment's key | It would also encrypt. But it needs Linux 6.7 and `tlshd` on each node, so it cannot be the default for 6.1 |
| A secret host NQN or identifier | sysfs shows both |
| A source port below 1024 | The kernel's host has no option for its port, and a pod may bind such ports in its own namespace |
| Keep the token as the secret, and have Identify give another NQN | It needs no new record. But sysfs shows the namespace's UUID, which is a hash of the token, and that has only 64 bits |
| The node plugin makes the attributes unreadable | They are readable for a moment first, and the host's names follow from the node's name |
| The node plugin installs a firewall rule | Networks for pods that use eBPF can pass it by, and a reload of the rules drops it in silence |
| The node plugin relays the connections | Each restart of the plugin would stall every disk |

**What it cost.** A field of version 12 in an attachment's record, which is sealed and hidden as its key is. Nothing changes for a request.
An attachment from before keeps working without a password, since a running kernel cannot be given another NQN. So such disks stay open to pods until they are attached again. Until the upgrade is finished, new ones get none either, since a gateway of 0.4.0 could not serve them.
A pod with the node's network and raw sockets can still read the traffic.

Cinder cannot use a password, since os-brick looks in sysfs for the NQN that it has asked for. The Proxmox plugin asks for none, since `nvme connect` has not been tried with one. Their guests see no sysfs of the host, but a container on a Proxmox node does.

**The tests.** `nothing_that_a_node_shows_its_pods_opens_its_disks` and `a_disk_from_before_the_upgrade_is_kept_and_gets_a_password_when_it_is_attached_again`, in `real::csi::pods`. The first fails with 0.4.0, where the pod opens the disk. `an_attachment_s_password_reaches_no_reader_and_no_node` is in `real::api::roles`.
