# The Proxmox plugin's late requests took a guest's disk or a new snapshot (P96, P97)

**How it showed.** An independent test of the platforms at 4c34823a paused one API server with a detach in hand. The plugin finished at the other, and the VM started again. When the first server resumed, it ended the new attachment. A deletion of the snapshot `nightly` removed the next `nightly` in the same way.

**The cause.** The plugin sent names and keys alone, without the API's guards.

**The fix.** Every change of a volume goes through `Weir/Volume.pm`, which adds the identifier and the revisions that were seen, and looks again if they have changed. A snapshot is deleted by its identifier.

Guards alone were not enough. If a detach is given up at every server, the next start finds the attachment still there, at the very revision that the late detach names. So an activation that keeps an attachment first raises the revision, and then looks again. A deactivation raises it even if it finds nothing, which calls off a late attach.

A resize and a snapshot at first named only the volume, so a late one could grow a disk again after a rollback, or take a snapshot that had been deleted. They name the revisions now, and a snapshot's deletion raises one.

A creation has no revision to name, and a snapshot's guards miss a call that is held up behind the API server. Both are now stopped [by Weir itself](late-unguarded-requests.md).

**The test.** "a request that arrives late harms nothing that was made since" in `drivers/proxmox/t/plugin.t`.

**What it cost.** One or two more requests for most operations. The plugin needs API servers of this release.
