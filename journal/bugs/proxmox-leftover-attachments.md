# The Proxmox plugin ended a waiting guest's attachment, and stopped a rollback halfway (P40, P96, P97)

**How it showed.** An independent test of the platforms at 4c34823a found both. A disk was freed from another node while its guest's gateways were paused. The deletion was refused, but the guest's attachment had been ended first. And a VM with two disks had the first rolled back and the second refused, since its former node was still connected to that one.

**The cause.** The plugin took an empty list of clients for proof that nobody used a volume, though the list also named silent gateways. It even ended its own node's attachment just after it had found the disk open. And it lacked `volume_rollback_is_possible`, which Proxmox asks of all disks first.

**The fix.** A deletion, a rename and a rollback go through `change_detached`. That refuses a disk which is open on this node, and ends each attachment with `if_unused`, so the controller decides in the step that ends it. The controller cannot know of a host whose gateway has stopped in order or has just started again. So the plugin first sees all of the attachment's gateways run for four seconds, in which a live host connects.

The check before a rollback looks for the snapshot and for clients that have no attachment, and ends the other nodes' attachments in the same way. To end an unused leftover harms nothing, and it needs no second rule for what is in use. The node's own attachment is left alone, since Proxmox stops the VM only after the check.

**What remains.** Proxmox rolls disks back one by one, so a fault or a new client after the check can still stop it between two.

**The tests.** "a refused deletion leaves a guest its disk" and "a rollback that would be refused is refused before any disk is touched" in `drivers/proxmox/t/plugin.t`.

**What it cost.** Ending a leftover takes four seconds. One whose gateway is away stays until that is back, or until `weir volume detach`.

## Beside a gateway that was already away

An independent test of the clients and drivers at 1809a7e9 stopped a gateway in order before the check. The check passed, and the rollback was refused at the second disk, in three runs of three.

**The cause.** The check ignored the node's own attachment, which the rollback then ended with `if_unused`. It also ignored silent gateways, for which a reader may be waiting.

**The fix.** A node ends its own attachment without asking Weir, as a deactivation always has. It holds the disk's turn, has found it unused, and has disconnected it. The check refuses if any other gateway is silent.

**What it cost.** The check is refused for as long as such a gateway has a session or a use.

**The test.** "a rollback that has passed its check is not refused for a gateway that was missing then".
