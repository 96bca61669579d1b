# A late request without guards undid later ones

This was a known limit at 4c34823a. A caller that gave no `?id=` or revision gave up on a paused API server, and went on through another. The first server then carried its request out, and deleted a newer volume of that name.
A command's call could be held up on its way to the controller in the same way, and put back an old policy, reservation, cap or tenant.

**Cause.** The server did not look whether its caller was still there. A change that replaced a whole setting named no revision unless its caller had given one.

**Fix.** A server does not begin a change whose connection has been closed. Every change of a setting names the revision that the command has just read, and is planned again if that has changed.

**Cost.** A client that closes its sending direction before the answer can be refused.

**What is left.** A request that is held up together with its hang-up, as in a proxy, has the same bytes as one that has just been sent, so no server can tell them apart. Only the guards can. To require them would break every caller that follows the manual of 0.3.0.
A deletion or a rename whose call is held up takes no other volume, but still lands on its own.

The repeat of a purge without `?id=` is [refused](bug-late-purge.md) for the same reason while an older namesake is kept.

**Tests.** `real::api::late_requests::a_request_without_guards_is_dropped_if_its_caller_has_hung_up_while_the_server_stood_still`, and `commands::interruptions` in the simulator. Each of the two files also has a test of what is left, which is expected to fail.
