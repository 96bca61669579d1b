# A copy of the authority revoked nobody at etcd

**Who found it.** An independent test of the operator's tools at f40d404d.

**How it showed.** One operator was revoked, the authority was lost, and its safe copy from the first day revoked a second. Controllers refused her, but all members of etcd took her writes, and status was silent.

**The cause.** The copy's list lacks the first operator. Other roles join two such lists. etcd reads only one, so its keeper turned down the new list, and every later one.

**The fix.** The keeper writes one list that names all that both do. etcd checks no signature of a list, so the keeper signs that with a key that it then drops. It still checks the signature of the list that it is offered.
An authority also keeps naming whatever the `ca-crl.pem` in its folder names. So a copy that is given the list in force makes whole lists again, for processes that have seen no other and for QEMU.

**Other options.** A warning in status would have left her in etcd until somebody acted.

**What it cost.** A keeper of 0.4.0 replaces such a joined list with the one that it is offered. A copy still cannot revoke a certificate that it has never seen, since lists name serial numbers. The guide says so.

**The test.** It is `a_copy_of_the_authority_shuts_a_key_out_of_etcd_although_it_knows_of_no_earlier_revocation`.
