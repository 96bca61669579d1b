# A recovery kept asking for names that it had been given

An independent test of the operator's tools at 4f884d3a blacked out six nodes with only volumes of 2 copies, and left two away. `weir metadata recover --without n0,n1` did nothing, and advised `--without` again. Release 0.3.0 does the same.

**Cause.** Two rules say whether enough recorders have answered. The roster's was met, so the recovery saw nobody to give up. The other waits while the silent ones lie in as many failure domains as any volume has copies, and knew nothing of `--without`.

**Fix.** The recovery now counts that wait too. If the operator has named every silent recorder, the store goes on as a backup, with each volume in doubt, as after any other `--without`.

**Rejected.** Letting `--without` just end that wait would spare the doubt. But the silent nodes may have saved a later state, and the cell would then serve older bytes unasked.

**Test.** It is `two_recorders_that_a_cell_of_two_copies_waits_for_can_be_given_up_and_leave_the_volume_in_doubt`.
