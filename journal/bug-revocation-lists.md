# A damaged revocation list shut everybody out, and an older or a second one let revoked keys in (S7)

**How it showed.** With one character of the list changed, a gateway took it and then refused every handshake. An older list, such as that of a bundle, undid a revocation.
And while the authority was being changed as documented, etcd let in the revoked operators of whichever authority came second in the file.

**Cause.** A list was only parsed, and replaced the one in force. etcd reads one list.

**Fix.** A list's signature is checked before it is taken. A running process never forgets a serial number, and turns down a list that only lacks some. Saving credentials keeps a newer list.
`weir ca create --succeeds` gives the new authority the old one's records and retires the old, so one list names the revoked certificates of both. etcd and Weir go by serial numbers alone.

**Tests.** The last five of `real/security/revocation.rs`. The one that put two lists in etcd's file tested only etcd, and has given way to one that follows the new procedure.

**Cost.** A flag. A role does not start on a list with a wrong signature, where before it started and refused everybody.

**Limits.** An older list that is copied in by hand still counts for etcd, and for a role once it restarts. Neither keeps anything else to compare it with. The role warns of it while it runs.
An independent review made that an expected failure. A role could keep a copy of its own, but no such fix has been tried, and none would help etcd.

**Rejected.** Comparing the lists' numbers: an authority that has been restored from a backup gives the same number to another list.
