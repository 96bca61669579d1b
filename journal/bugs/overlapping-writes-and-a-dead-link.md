# One dead link disconnected a writer that kept to its own range

An independent check of clients' records found this at 4c34823a. A link between two gateways died while a shared volume's writer had overlapping writes in flight, and the writer lost its connection.

**Cause.** A forwarded write that gets no answer is repeated, and the owner refuses a repeat if any other write has touched its bytes since. The client's own other write counted.

**Fix.** A gateway carries out one connection's overlapping writes one after another, as the owner would anyway. So only one of them can be in doubt.
Letting the owner overlook the connection's own writes was rejected: a reader could then see the first write, the second, and the first again.

**Cost.** Overlapping writes each wait for a round trip to the owner, and a connection has at most 512 writes at the owner at once. Each write is compared with those. That was not measured.

**Test.** `writers::sharing::a_client_whose_own_writes_overlap_keeps_its_connection_when_the_link_breaks_under_them`, in the simulator.
