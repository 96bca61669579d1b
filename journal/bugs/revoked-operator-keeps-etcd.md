# A revoked operator still wrote to etcd (P56)

**How it showed.** An independent test of the known issues at 4c34823a opened a connection to etcd, revoked its key, and committed a write over it 20 s after the list had been copied. The manual asked for a restart of the members.

**The cause.** etcd reads its list only at a handshake.

**The fix.** When the list names a further certificate, the keeper beside the member first replaces etcd's copy, and then shuts down each of the member's connections, which it reaches with `pidfd_getfd`. A handshake that has read the old list has its socket by then, so none slips through. The keeper cannot tell whose a connection is, so it ends all, and the others connect again. The member names the keeper to Yama before it becomes etcd. If the kernel refuses all the same, the keeper exits, which stops the member.

**Other options.** To restart each member always would take all three down at once, since the list is copied to all at once. `SOCK_DESTROY` needs a privilege that the unit lacks. A proxy before etcd would lie in the path of every commit.

**The test.** `a_revoked_operator_loses_the_connection_that_it_has_to_etcd`. No test covers a kernel that refuses.

**What it cost.** Each revocation, even a tenant's, breaks the calls that are under way at that member.

**After an upgrade.** An independent test of the operator's tools at 1809a7e9 followed the guide, which restarted no member, and the old keepers left the connections open. The guide and the changelog now have that step, and
`weir upgrade status` [lists the members](finish-overlooks-api-servers.md).

## A revoked member

Controllers did not check etcd's certificates against the list, since the client's library has no place for one. Whoever had a member's leaked key and its address could pass for the store.
The library's endpoint is now given a verifier that asks the list, and a new list makes new connections, as a renewal does. That names two crates as dependencies which were built already.
The test is `a_controller_stops_using_a_member_of_etcd_that_has_been_revoked`.
