# Reads that were only delayed were decoded, which delayed them more

Runs on 97 machines found it, and a rehearsal of 7384e329 in network namespaces showed it again.

## How it showed

With no node lost, up to 7% of reads were decoded, and reading everything back moved three to five times its bytes. Links went through relays although no path was dead.

## The cause

A read that had queued in its connection for 400 ms was taken to be on a hung disk. A node that had paused for 55 ms was gone around, however often that had proved needless.
A connection that waited for TCP to send a packet again was taken for a dead path.

## The fix

A probe over the read's own connection now tells a queue from a hung disk. Where many nodes pause, the deadline grows until needless reads are 0.5% of the traffic. A link waits a second longer if a new direct connection works.
[The entry on the design](../delay-feeds-itself.md) has the measurements, the attempts that failed, and the cost: on such a network, a node that really freezes is waited for longer.

The scenarios are `reading_everything_back_over_narrow_links_reads_nothing_twice` and `long_pauses_on_all_machines_cost_few_decodes_and_a_node_that_freezes_among_them_is_gone_around`.
The test of links is `a_connection_that_stalls_for_a_second_on_a_sound_path_loses_no_call`.
