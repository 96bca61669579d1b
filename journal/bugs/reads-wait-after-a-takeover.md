# Open: reads wait for ten minutes after a takeover beside two dead nodes

An independent test of the record at 7384e329 killed two of four nodes, and restarted the gateway of a volume with 3 copies. A read returned after 598 s, with the right bytes.

The new owner finds the log's last writes on one node. They may never have been acknowledged, so it shows them to nobody before they have all their copies again. Two nodes have no room for three copies, so it waits until the others count as lost.

The fix would be to serve the reads that do not touch those writes. A volume opens as a whole, so that needs a state in which it is partly open. We have not tried it.

`a_volume_is_read_after_a_takeover_although_its_last_writes_have_nowhere_to_be_copied` is expected to fail.
