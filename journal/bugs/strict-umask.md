# Under a strict umask, `weir join` left roles that could not start (R13)

**How it showed.** An independent review joined a machine under a umask of 027. The command succeeded, and the roles could not read their credentials.

**The cause.** `/etc/weir` was created under the caller's umask.

**The fix.** `weir join` sets its own umask, and gives the directory mode 755, so joining again mends an older one. Keys stay private to their roles.

**The test.** `a_machine_that_joins_under_a_strict_umask_can_start_its_roles`.

**The cost.** None.
