# Five ways in which a mirror stopped, swelled or fell behind

An independent test of mirrors at 7384e329 found all of these.

## Every 30 days all large mirrors were sent whole

A round compares a part of each volume by the cell's clock. A part that wrapped round the volume's end became the whole volume, for all mirrors at once. It now stops at the end, and the next round goes on from there. That place is not saved, so a failover just then leaves one round's part for the next month. Sweeping back and forth needs no such place, but would double the traffic.

The test is `rounds_of_any_length_compare_all_of_a_volume_in_a_month_and_none_compares_much_more_than_its_share`. The one before it allowed the bug.

## A full site could be demoted, and then not be switched over

Its last snapshot was refused for fear of overwrites that cannot come. A demoted volume is now exempt, as one that is moving was. A standby is not, since its mover goes on writing.

The test is `a_full_site_switches_over_and_fails_back`.

## A hung standby filled the primary

The primary gave its snapshot up, but deleted only unused ones, and the paused mover was still a client. It now disconnects the readers as a forced deletion does. That costs an operator's own reader of the mirror's snapshot its connection, and only while the cell is about to refuse writes.

The first attempt left the snapshots for good. Once its readers had gone, a snapshot took the ordinary way, which let go of the hold and was then refused the deletion, since a forced one had begun. Both the new test and the tester's own showed that.

The test is `a_full_cell_takes_a_stalled_mirror_s_snapshot_from_a_reader_that_hangs`.

## A guest that wrote at its cap outran its mirror

A snapshot has its volume's cap, and that held for the mover too. A mover's reads and writes now owe the caps nothing. Exempting every client that asks for the background would let any tenant pass its cap, so it goes by the role. Without credentials it goes by the snapshot's name, so there a cap still slows a move or a backup.

The test is `a_guest_that_writes_at_its_cap_does_not_outrun_its_mirror`.

## A standby outgrew its quota

A round grew the standby to its source's size without a look at the quota. The round now fails, and status says why. So a quota that is too small leaves the disk unprotected until it is raised. With several cells, each counts only what the tenant has in it, since a round cannot ask the directory.

The test is `a_standby_does_not_outgrow_its_tenant_s_quota`.
