# A paused client lost its connection after 90 s

An independent test of the gateway found this at 4c34823a. A client asked for 32 MiB and stopped reading. Its kernel answered every probe, and its connection was reset after 92 s all the same.

**Cause.** `TCP_USER_TIMEOUT` finds peers that have vanished. Linux's `tcp_probe_timer` also applies it to a window that stays closed.

**Fix.** Every 30 s a gateway looks at each client's socket. It lifts the limit while the window is closed and the peer has acknowledged something in the last 250 s, and otherwise restores it. Connections between Weir's own processes keep the limit.
To do without it for clients was rejected, since one that vanished with a reply in flight would again hold its snapshot for 15 minutes.

**Cost.** Each connection has a timer, and two system calls in 30 s. A machine that dies while its client is paused is noticed after up to 7 minutes, since Linux spaces its probes out to 2 minutes.

**Test.** `tcp::tests::a_paused_peer_outlasts_the_limit_which_holds_again_afterwards`, on a real socket with a limit of 5 s.
