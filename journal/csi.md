# The CSI driver
<!-- Control and operation: how Kubernetes gets volumes, when a node loses one, what may be formatted, and what has been run -->

Hosts that leave VMware often go to KubeVirt, and every open peer has a CSI driver. `weir csi` is ours. It uses only [the API](http-api.md) and the kernel's NVMe host,
and follows what the [other two drivers](drivers.md) learned from their review: every change names what was seen, a request that was given up is called off, and a revoked server is not believed.

No option below was chosen for speed, so none has a figure. The rejected ones were reasoned about, and not built.

## When a node loses its disk

An attach is always exclusive, or else the volume is shared. Unlike Cinder and Proxmox, Kubernetes detaches before it attaches elsewhere, so no attach needs to end another. The question is what a detach does if the node has not said goodbye.

| Option | Fault |
|---|---|
| Always end the attachment | It is safe, since the fence holds. But a node whose kubelet has hung, and whose VM runs on, loses its disk to whoever deletes a pod by force |
| Always give `if_unused` | A node that has died, or has merely been restarted, stays an absent client for ever. Each of its volumes would need an operator's command |
| Go by the detach's `reason`, which version 1.14 of the protocol has | The attacher is built on 1.13, and sends none |
| **Give `if_unused`. If that is refused, end it once a working gateway has not seen the node for 5 s** | A node that is cut off from Kubernetes and from its gateways looks dead |

The last is chosen. Kubernetes detaches a node that has not unmounted only after somebody has said that it is gone, and Weir then checks that word as far as it can. A running node keeps a connection to both of its gateways, and tries each every second.
If none of them answers, nothing is known, and the detach waits. The node that looks dead is fenced before the detach returns, so there are never two writers. For a shared volume the check needs to know whose each connection is, so `GET clients` now gives each one's attachment.

## What may be formatted

The usual test is that `blkid` finds nothing. That is also true of a damaged superblock, of a database on a raw disk, and of a disk that cannot be read. Here a disk is formatted only if all of it is zeros.

- Reading it all proves that, but takes about a quarter of an hour for a TiB at 10 Gbit/s. It is kept for the cases in which nothing else is known, and stops at the first byte that is not zero.
- A volume's `stored_bytes` is that of its last checkpoint, so it is zero for a while after the first writes.
- NBD's block status is exact, but the controller plugin would need a way to the gateways.
- **A snapshot's `stored_bytes` is exact.** So the attach takes one if the volume's figure is zero, deletes it, and tells the node when the volume was blank.

Kubernetes keeps that word for as long as the attachment lasts, and hands it over at each staging. So the node records that it has used the attachment, and never believes the word again. The word holds for a day and the record stays for a week, which bounds the records.

An interrupted `mkfs` leaves a disk that is not zeros. A mark on the disk would let any node begin again, but a file could imitate it. So the mark is in the node's record, and holds for that attachment only.
If the pod goes to another node just then, the empty volume is refused, and its claim must be made again.

## Snapshots

The protocol wants a snapshot's name to be unique among all volumes, and people delete a claim and restore it from its snapshot. With plain snapshots the first needs a list of all of them for each one that is taken,
which fails while any cell is down, and races. The second would leave each such volume undeletable. So a snapshot is a clone that is never attached, with one snapshot of its own for its time and for restores. The price is a volume for each snapshot in lists and in the provisioned size.

A volume's deletion takes no snapshot along but the passing ones, since deleted snapshots cannot be brought back.

## Smaller decisions

- **A volume's identifier is its name.** A move to another cell changes `lasting_id`, and a PersistentVolume's handle cannot be changed. Kubernetes never uses a name twice.
- **The node plugin has no credentials.** A node's NVMe identity is derived from its name, and the attachment is made for that host.
- **It writes to `/dev/nvme-fabrics` itself,** which is all that `nvme connect` does. It greets the gateway first, since the kernel holds one lock for all connections while it waits a minute for a frozen one. A path that was down is added later.
- **No file system is shared, even for reading.** A mount either replays the journal, which writes, or ignores it, which shows a state that never existed.
- **A block device is published for reading by making the disk read-only.** A read-only bind mount does not stop writes to a device.
- **Every node has one label of topology.** The provisioner publishes no capacity otherwise. Volumes are not tied to it.
- **TLS for NVMe is left out.** It needs Linux 6.7, and the guest of the tests has 6.1.
- **The messages are our own `.proto`,** with only the fields that we use. etcd's client already needs `protoc`, tonic and prost, so no crate was added. The HTTP client is hyper over the host's own TLS, so renewals and revocations have one home.

## What has been run

`scripts/try-csi` builds the image from the `Containerfile`, and installs the manifests on Kubernetes 1.34.3. The control plane is real, and each of two emulated nodes has Linux 6.1, a kubelet and containerd. Its only change to the manifests is that all pods use the node's network.

| Step | Result |
|---|---|
| `csi-sanity`, just after 5.7, for file systems and again for block devices | Each time 73 passed and none failed. 34 were skipped, each for a capability that the driver does not claim, and one is switched off in its source |
| A pod writes to a claim while its gateway is killed, the node plugins are replaced, the claim grows, and a snapshot and a clone are made | The pod saw no error. Every file was right in the clone, on the other node, and in a larger restore after the claim had been deleted |
| Two nodes write one block device in turn, and it grows | Each read what the other had written |
| A node's kubelet is frozen, and the node is tainted as out of service | The detach was refused while the node was connected. Once its power was cut, the pod started on the other node with every file |
| A node is restarted under its pod, and again while its pod is deleted | The volume came back, and then moved, with no operator |

The skipped capabilities are lists of volumes, attribute classes, health, groups, `GetSnapshot`, topology for snapshots, read-only attachments, a limit on volumes for each node, and a node's description by the controller.

An independent check ran two controller plugins through 115 lives of claims, with about 5,500 calls, some doubled or abandoned, and 97 faults. It found nothing, and 46 of those lives came after the last change. It only read the node plugin.
The suite has nine tests, four of them in the guest. Together they take 45 s and about 130 s of processor time on a busy machine. The new crate took 3% of one incremental rebuild of Weir's own crates.

## What has not been tried

KubeVirt itself: its migration was stood in for by two pods on two nodes that write one block device in turn. Nor real machines, any kernel but 6.1, a network for pods, SELinux, nodes with several addresses, several cells,
or more than a handful of volumes on a node. The sidecars were built from the heads of their sources, just after the releases that the manifests name, and their published images were not pulled. The image was built by buildah on a base from mmdebstrap.
