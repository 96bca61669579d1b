# A gateway that was stopping said that a volume did not exist

**How it showed.** A random seed stopped a gateway while a guest was connecting, and the guest was told "there is no volume". Most clients do not try again after that.

**The cause.** To join no cell again, a gateway that had left forgot the cells' addresses, and a lookup took that for an answer. The moment was short until the gateway began to
[say farewell](in-use-at-a-silent-gateway.md), for which it waits up to 100 ms.

**The fix.** It keeps the addresses, and a lookup that comes too late gets no answer. The client is disconnected when the process ends, and connects again.

**The test** is `a_gateway_that_is_stopping_denies_no_volume_to_a_client_in_its_handshake`.

**The cost.** None.
