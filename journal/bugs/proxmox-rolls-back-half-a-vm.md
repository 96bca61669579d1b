# Proxmox rolled back half a VM

**How it showed.** An independent test of clients at 7384e329 rolled back a stopped VM with two disks. The plugin's check of both passed, the first was rolled back, and the second was refused. It had an absent client, or was being moved.

**The cause.** The plugin had its own copy of the controller's rules, which read the lists of clients and silent gateways. The controller had since learned of absent clients and closed volumes.

**The fix.** `GET volumes/V/rollback` runs the rollback's own checks in the leader, and changes nothing. Proxmox asks while the VM still runs, so the caller names the attachment that it will end. The call stores nothing, and works before an upgrade is finished.

Proxmox stops the VM between its checks and the first rollback, and a drain moves the disks of a VM that has stopped. So the plugin asks about all disks again just before it touches the first.

**Elsewhere.** The three drivers were read for other copies of rules.

| Where | What became of it |
|---|---|
| Proxmox waited 4 s and wanted all gateways running before it ended another node's attachment. That was from before uses were recorded | Removed. `if_unused` decides |
| CSI had its own idea of which snapshots are passing | [The API says it](drivers-delete-others-snapshots.md) |
| CSI reads the list of clients before it fences a node | Kept. The controller has already refused then, and this decides whether to take Kubernetes' word against that |
| CSI refuses a second node for a claim of one node, and Cinder a second guest | Kept. Those are the platforms' rules |

**Other options.** One request for all disks would be a single step within a cell. But Proxmox gives the plugin one disk at a time, so the plugin would discard the writes of disks that it has not been told to roll back yet. Disks in two cells would still be two steps.

**What is left.** A fault, or a client or a move that begins between two disks' rollbacks, still stops the VM halfway. So does a lack of flash for two disks that each fit alone. Proxmox then leaves the VM locked.

**What it cost.** Two more requests for each disk. The plugin rolls nothing back through an API server or a leader of 0.4.0.

**The tests.** "all of a VM's disks are rolled back, or none" in `drivers/proxmox/t/plugin.t`, and `a_rollback_s_trial_is_refused_as_the_rollback_is` in `real::api::volumes`.
Two older checks in `plugin.t` demanded the plugin's own rules. They now use a client that may write, and one that has gone without a goodbye.
