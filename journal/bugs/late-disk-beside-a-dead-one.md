# A late spindle was given up at once if its node had a dead one

An independent test at 4c34823a restarted a node that had a long dead spindle, while another of its spindles came 15 s late. A block's other copy had rotted. The read gave an error within a second, in 3 of 3 runs, although `rebuild_after` was 30 s.

The controller kept one time for each node, which was that of its first missing disk.

It now keeps a time for each disk, by the identity in its label. It does not know which disk has which piece, so a piece has vanished only once every disk that its node lacks is overdue.
That is judged by the latest report, so a disk that has only just gone missing counts at once. Salvages and surveys both ask `has_vanished`.

The cost is that a slot on the dead spindle is given up later if another disk of that node goes missing meanwhile.

The test is `a_late_disk_is_waited_for_although_another_of_its_node_has_long_been_dead`.
