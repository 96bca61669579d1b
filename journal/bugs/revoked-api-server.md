# The Proxmox plugin believed a revoked API server (P56, P96)

**How it showed.** An independent test of the platforms at 4c34823a revoked the key of one of two API servers, and copied the list everywhere else. The plugin went on asking that server. Every call failed with `rejected`, and a thief of the key could have answered anything.

**The cause.** The plugin did not read `ca-crl.pem`. The server sent `rejected` as 503, but with `retry` false, though the manual tells callers to go by that.

**The fix.** The plugin reads the list for each operation, and fails the handshake of a server that it names. The server gives `rejected` a class that is worth a retry, since the fault is its own.

**An option that would not do.** OpenSSL's own check wants a list from each certificate's issuer. During a change of the authority there is one list, signed by the new one, so every server with an old certificate would be refused. The plugin compares serial numbers, as Weir's roles do. It does not check the list's signature, since whoever can replace that file can replace `ca-cert.pem` too. Unlike a role it keeps no copy, so an older list in its credentials counts.

**The tests.** "a server whose key has been revoked is not believed" in `drivers/proxmox/t/plugin.t`, and `a_server_that_the_cluster_rejects_sends_its_callers_on`.

**What it cost.** The plugin gives an error if the list is missing or damaged.
