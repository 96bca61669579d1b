# An NBD client of another machine outlasted the binding of an NVMe host

**Who found it.** An independent test of clients at 7384e329.

**How it showed.** A second machine opened an attachment's NBD URI before the NVMe host's first Connect. It went on writing afterwards, and the host's reads changed under it.

**The cause.** An NBD client's address is compared with the host's only in its handshake, and the attachment had no host then.

**The fix.** The first binding disconnects the attachment's NBD clients. One on the host's own machine connects again and is let in, so the rule about addresses keeps its one home. Comparing in the controller would have needed the address, which a use has only as a part of its name.

**The cost** is one reconnection for such a client, and one more round of the gateways before that Connect is answered.

**What is left.** A client whose handshake has begun before the binding, and ends after it, is not reached. Nor is one at a gateway that is silent for that second. Both hold the attachment's token.

**The test** is `an_nbd_client_of_another_machine_that_came_before_the_host_writes_no_more`.
