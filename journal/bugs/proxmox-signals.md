# A stop of an API server killed Proxmox's tasks (P79, P96)

**How it showed.** An independent test of the platforms at 4c34823a stopped one of two API servers, and 39 of 160 tasks died of SIGPIPE. It also sent a waiting task the alarm of Proxmox's lock, and the task went on to delete its disk.

**The cause.** OpenSSL writes within a read and a close, and HTTP::Tiny ignores SIGPIPE only around its own writes. HTTP::Tiny also turns every exception into "no answer", even that of a signal's handler, and the plugin then tried again.

**The fix.** `exchange` in `Weir/Api.pm` ignores SIGPIPE from the connection's start to its close. It wraps the handlers that Proxmox has set, and throws again what one of them threw. A call that waits for a client to leave now stays with the server that answers, so a hung one costs it one timeout.

**The test.** "a broken connection does not kill a task, and Proxmox's own signals end it" in `drivers/proxmox/t/plugin.t`.

**What it cost.** A handshake for each request.
