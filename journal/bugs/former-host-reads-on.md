# A migration's source read what its target wrote

An independent test of the known issues showed this at 4c34823a. The source's second gateway lost its link to the controller, the target wrote, and the controller died. Fifteen seconds later the source read the target's bytes.

**Cause.** A detach waits until the attachment's gateways have disconnected its host. The first write of a migration ends an attachment too, but did not wait. The recorders then kept the gateway's lease going.

**Fix.** The target's claim ends the source's attachment, and is answered only once those gateways have confirmed that, or their sessions have ended.
The other option was to keep recorders from extending a lease with an unconfirmed order. They would have had to learn of each order, in a new format.

**Cost.** With credentials or NVMe, the target's first write takes another round of the gateways, and up to 7 s if one of the source's is silent.

**Test.** `writers::fences::once_a_migration_s_target_has_written_its_source_reads_nothing_even_if_the_controller_dies`, in the simulator.
