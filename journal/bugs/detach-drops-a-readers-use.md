# A detach dropped a plain reader's protection against deletion

An independent test of the clients at c910624c found it by reading, and the simulator confirmed it. An ordinary volume was detached at a gateway that also had a reader of its plain URI. If that gateway was silent by then, or within 3 s, the volume could be deleted without force. No writer was affected.

**Cause.** A recorded use does not say whose it is, so `note_detached` ended it for all the gateway's clients. The gateway named it again only in a later renewal.

**Fix.** The volume's record notes which of its attachments' gateways may have plain clients, and a detach leaves the uses at those. A gateway calls `ReportPlainClient` before it serves one on a volume that is attached there.
An attach notes a gateway that was using the volume already. Any list of clients brings the note up to date, and the leader asks the noted gateways for one every 5 s. The note has [the form of a last claim](nvme-hosts-take-turns.md#the-first-host-was-not-there-to-be-seen).

To keep that only in the leader's memory, as for shared volumes, was rejected. After the loss of a machine with a gateway and the leader, each of its volumes would need an eviction.

**Cost.** Such a reader's handshake takes a call and a commit more. If its gateway dies within 5 s after it has left, the deletion needs `weir volume evict --all`. A gateway of 0.3.0 does not make the call.

**Test.** `a_detach_leaves_a_volume_in_use_for_a_plain_reader_at_the_same_silent_gateway` was an expected failure, and now has 16 cases.
