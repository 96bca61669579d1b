# A node aborted when it lent a connection in the middle of a large send

A comparison of speeds met it once, on the first fixes after 0.4.0, without TLS. One volume had a closed loop of small requests while seven others were being flushed, and a node ended with "attempt to subtract with overflow" in `linux/bulk_send`.
Its stack was that of the thread `connections`. The code is the same in 0.4.0. We did not try to repeat it with real processes.

## The cause

A loop leaves a large send to another thread, and must offer the stream all that is left of it until all has been reported. A busy node lends its connections to further threads, and a send that is under way moves with its socket.
The borrower offers only 256 KiB at a time, so that it sends them itself. If more than that was under way, the stream found less offered than it had been given.

With TLS, by reading, the stream only reported more than it had been offered, which the borrower happened to count rightly. The simulator's streams hand off no sends, so no seed could meet this.

## The fix

The borrower offers all that is left of the first write that it gets, since only that can have been begun. No other caller shortens what it offers.

| Option | Verdict |
|---|---|
| The socket bears with a shorter offer | TLS would need the same, and both would have to hold back a part of their reports |
| No connection is lent while a send is under way | The busiest connections always have one |
| **Offer the first write whole** | Chosen. It may cost one hand-off each time that a connection is lent |

## Test

`a_stream_that_is_lent_in_the_middle_of_a_large_send_delivers_each_byte_once` uses real sockets, and aborts at the same line without the fix.
