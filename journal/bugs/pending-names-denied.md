# A purge was confirmed, and the volume then appeared

**How it showed.** An independent test of the fixes to commands at d604642b cut the directory off from a cell during a creation, and gave that up. `DELETE ?purge=true` answered 204, and the volume appeared when the link returned. Release 0.3.0 does the same.

**The cause.** The directory records a name before the cell has its volume, and commands passed the cell's denial on as the cluster's. So did a deletion with revisions, a `GET`, and a detach or a snapshot's deletion under a name that a rename was about to give.

**The fix.** `Client::for_cluster` turns the denial of a cell that the directory has named into `busy`. The lookup of one volume first asks both again for up to 2 s, so a healthy cluster gives a plain answer. A forced deletion can still call off a creation that its cell has not carried out.

To ask the directory afterwards whether the name is still pending would not do, since the creation may end between the two questions.

**A second cause** showed when the first script was run again. The cell decides a deletion with a purge, revisions or snapshots. If the directory had not yet seen the new volume there, it found none and made it again.
Such a deletion now waits until the directory has seen the volume, which costs one question. A directory of an earlier release cannot be asked.

**A name stayed busy for a second** after a tenant's admin had deleted its volume with revisions or snapshots. The cell decides that, and the directory then refused to free the name, since the caller no longer had such a volume. That refusal now makes the directory list the cell, and the command waits for it.

**The tests** are in `commands::pending_names`.

**What it cost.** While the directory cannot reach a cell, a name that is pending there gets 503 after 2 s, where it got 404. Among several cells, the denial of a snapshot takes two more questions.
