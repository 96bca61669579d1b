# A drain copies each Kubernetes snapshot whole

**How it showed.** An independent test of the fixes at e888aaf1 drained a claim of 64 MiB with 16 VolumeSnapshots, each one block apart. They took 2.5 GiB of disk in the other cell, where plain snapshots took 194 MiB. That cell's guests were refused room, and the drain stalled.

**The cause.** Kubernetes' snapshots are each kept as a clone of a deleted snapshot of its own. A move copies such a template from nothing, and never onto a related one that has arrived.

**This is open,** and no fix has been tried. The copy of a template would have to begin with the nearest ancestor or sibling that the other cell has. No test shows it yet.
