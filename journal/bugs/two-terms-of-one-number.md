# A gateway took a new term for a lost one of the same number

Seed 131000047 with `--commands` at c7db06f0 found this. A gateway had 22 MB of credit in a healthy cell, and wrote nothing in an outage of the store. It had taken six of the seven nodes for suspect for 80 s.

**Cause.** The store was recovered, lost again before that term had saved anything, and recovered from the same copy. Both terms had the number 10252. A renewal's cursor names a term by its number, and counts notifications and changes of the nodes within it.
The counts of changes happened to be equal, so the second leader never sent its view of the nodes. Such a cursor also confirms notifications that the gateway has never had. And the gateway does not learn that it may have missed news, or that it should name its volumes again.

**Fix.** A cursor has the term's random nonce where it had the number. Gateways of every release only compare that for equality, so no format changes. The offer of a credit's revision was named by the number too, so that a late acceptance could have counted for another offer. It has the nonce as well, and no test of its own.

**Cost.** Up to nine more bytes in a renewal and in its answer.

**Test.** `a_cursor_from_a_lost_term_of_the_same_number_confirms_nothing_and_hides_no_node` in the controller's [`ownership.rs`](../../crates/roles/decisions/src/state/tests/ownership.rs). With seven bits of the nonce added at c7db06f0, the seed still has both terms, and passes.

## Polls and scrubs

These two were found by reading, and shown by unit tests only.

A poll of clients is named by a fencing token, which has the term's number. So an answer that was held up across such a recovery counted for a new poll, and a volume in use passed for unused.
A term's tokens now begin at an offset of 30 bits from its nonce. They stay in the term's range, since it ends after 2^31 of them. The test is `an_answer_to_a_poll_of_a_lost_term_of_the_same_number_counts_for_no_other`.

`weir scrub --wait` noticed a new leader by its number, and otherwise waited for ever. It now also asks again if the leader has begun no pass. It could never end too early, since any pass of a later leader began after the command.
It would still wait if somebody else began a pass with a lower number before its first look at that leader. The test is in `admin/tests/scrub.rs`.
