# New writes and a pending snapshot kept the old policy (L5)

**How it showed.** An independent review found it at 6ad5a2e. Minutes after a change from 2 copies to 3, writes were still acknowledged with 2, and two losses destroyed them. A snapshot that was
waiting for another volume of its command kept 2 copies for good.

**The cause.** An owner left an open extent of the old policy only when the conversion reached it. That came last, and waited for every repair in the cell.
The command did not wait at all. And the change skipped snapshots that had been taken but were not listed yet.

**The fix.** The controller asks at once, and then every 250 ms, for each open extent that the policy does not allow to be sealed (`controller/state/new_policy`).
That covers the log, extents opened ahead, the room for a cut's checkpoint, and the cleaner's output. An owner that has not done so in 2 s must give the volume
up, as after a change of attachments, and a silent one is waited out. The call succeeds only when no such extent can grow any more, and nodes know of the
change. All of that follows from the records, so a repeat or a new controller waits for the same thing. A pending snapshot is taken again.

**Tests.** `scenarios::new_policy`, and `state::tests::new_policy` in the controller for the cleaner.

**Cost.** The command takes a round trip to the gateway, or its lease if it is silent. A volume that is in a long round of cleaning pauses for a hand-over,
and the round's work is lost. No format changes, and gateways of version 8 comply. A controller of version 8 still has the bug while it leads.

**What was not enough.** A reminder alone leaves half a second of writes under the old policy, and a whole lease for an owner that is cut off. Making every
owner hand over at once would be simpler, but would pause the clients of a healthy one.

**What stays as it was.** The pages of the map that were stored before the change are converted with the old data. Until then, losing two nodes can still
hide a new write by taking the page that leads to it.

**An independent review** read this for an extent that is opened during the change, a lapsed owner, a failover, and a deletion or a rollback during the wait. It found nothing.
