# A change behind a late request landed

An independent review of 23e16f35 found this by reading. That commit counted a request's age from its connection's last answer. If the network held up a pipelined `GET` and `DELETE`, the answer to the first made the second look new, and it could delete a volume that had been created since.

**The first fix** ended a connection with the answer to any request that was 18 s old. But a pipeline whose requests the network lets through one by one looks like a caller who waits for each answer.

**The fix.** Only the handshake proves when a caller was there, so every request counts as old as its connection. The first answer after 9 s ends the connection, so that a busy caller's changes have time left.

| Option | Verdict |
|---|---|
| End every connection after one answer | It broke a script that sends a few requests on a connection which it cannot open again |
| Ask the kernel whether the last answer was acknowledged | A proxy acknowledges for a caller that has gone |
| Have the caller renew its TLS keys after each answer | That would prove the order. It is a new mechanism in the record layer, on which every client's library would have to agree |

**Cost.** A busy client shakes hands every 9 s, and one that ignores `Connection: close` fails then. Its changes wait for 9 to 18 s for a leader before they get 503, where they had 18.

**Tests.** They are `a_change_that_is_pipelined_behind_a_late_request_does_not_land` and the two after it, in `real::api::late_requests`.
