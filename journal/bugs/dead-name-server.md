# With one silent name server, nothing could make a new connection (H8)

**How it showed.** An independent review silenced the first of two name servers and restarted a gateway. It never served, and `weir status` found no controller.

**The cause.** The C library answered after 5 s. The 2 s that a connection may take included the lookup, and each attempt began a new one and threw the late answer away.

**The fix.** A lookup has a thread of its own and outlives the attempt, and there is one at a time for each name. The first answer is waited for before the connection's time begins.
After that, the last answer is used if the next takes over 100 ms or fails.

**The test.** `a_name_that_is_found_only_after_a_silent_name_server_is_reached`.

**The cost.** While a name server is silent, the first connection to each name takes its time-out, and later ones 100 ms more. An address that has changed is then found one lookup late.

**An independent review** gave a controller its etcd members by name. etcd's client has its own resolver, which keeps a late answer, so the controller led after one lookup's time-out, and outlived a restart of etcd.
