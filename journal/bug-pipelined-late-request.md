# A change behind a late request landed

An independent review of 23e16f35 found this by reading. That commit counted a request's age from its connection's last answer. If the network held up a pipelined `GET` and `DELETE`, the answer to the first made the second look new, and it could delete a volume that had been created since.

The server now ends a connection with the answer to any request that is 18 s old. That costs a caller who pauses for so long a new connection. Ending every connection after one answer, which came before, broke callers that keep theirs.
The test is `a_change_that_is_pipelined_behind_a_late_request_does_not_land`.

A pipeline whose requests the network lets through one by one, each less than 18 s after the last, still looks like a caller who waits for each answer.
