# A damaged revocation list shut everybody out, and an older or a second one let revoked keys in (S7)

**How it showed.** An independent review found it at 6ad5a2e. With one character of the list changed, a gateway took it and then refused every handshake. An older list, such as that of a bundle, undid a revocation.
And while the authority was being changed as documented, etcd let in the revoked operators of whichever authority came second in the file.

**Cause.** A list was only parsed, and replaced the one in force. etcd reads one list.

**Fix.** A list's signature is checked before it is taken. A running process never forgets a serial number, and turns down a list that only lacks some. Saving credentials keeps a newer list.
`weir ca create --succeeds` gives the new authority the old one's records and retires the old, so one list names the revoked certificates of both. etcd and Weir go by serial numbers alone.

**Tests.** Those of `real/security/revocation.rs` from `a_damaged_list_shuts_nobody_out` on. The one that put two lists in etcd's file tested only etcd, and has given way to one that follows the new procedure.

**Cost.** A flag. A role does not start on a list with a wrong signature, where before it started and refused everybody.

**Rejected.** Comparing the lists' numbers: an authority that has been restored from a backup gives the same number to another list.

## After a restart

An independent review showed that an older list counted once a role had restarted. A role now saves each list in `kept-crl.pem` before it takes it, and starts with all that either file names (`weir/credentials/kept_lists`).
The units give it a directory for that, since it cannot write to its credentials there.

**Tests.** `an_older_list_lets_no_revoked_key_back_in_after_a_restart` and `a_role_remembers_what_any_list_has_revoked_even_once_the_file_is_gone`.

**Cost.** A flag and a small file. A role does not start if that file is damaged, and says what to put in its place. If it cannot write the file, it takes the list all the same, and warns.

## etcd's copy

etcd reads its file at each handshake, so an older list that was copied in by hand let revoked keys back in. A controller cannot put the newer one back, since the file belongs to another user and often to another machine.
From 3.6 on etcd also reads the list only as DER, so it needed a second file anyway.

| Option | Verdict |
|---|---|
| The authority writes a DER file too, and the operator copies both | It keeps the bug, and whoever follows the old runbook would revoke nothing at etcd |
| A path unit of systemd converts the list | It serves only the package, and not local clusters or other ways to run etcd |
| `weir etcd` supervises etcd as its child | Signals and the process's number would then mean the wrong process |
| **`weir etcd` starts a small keeper, and then becomes etcd** | Chosen. The keeper ends with its parent. The flags for TLS are now written once, in place of three times |

A new list now reaches etcd within 0.2 s, where it did at once. If the keeper alone is killed, etcd keeps its last list until it is restarted.

## What is left

A role knows nothing of a list that was copied in and replaced while it was down.
