# An import failed at a redirect to HTTPS, and gave errors while its server restarted

**Found by** an independent test of assumptions about outside things at 7384e329.

**How it showed.** An `http://` image that redirected to `https://` failed with `UnknownIssuer`. An NBD server that answered handshakes with `NBD_REP_ERR_SHUTDOWN` gave the guest EIO, where one that was away made it wait.

**The cause.** The mover loaded no authorities for a plain URL. The NBD client dropped the kind of a refusal, and each counted as final.

**The fix.** A web server's client has the machine's authorities, and does without only if there are none. That refusal now counts as a lost connection. Other refusals still give errors until the next try, 10 s later, since they do not pass by themselves.

**Tests.** `an_image_is_imported_through_a_redirect_to_a_server_with_tls_and_no_tags`, and `a_server_that_is_shutting_down_counts_as_away_and_not_as_a_wrong_source`.
