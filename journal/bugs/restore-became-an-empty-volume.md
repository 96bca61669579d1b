# A restore or a standby came back as an open volume of zeros (F17)

**How it showed.** An independent test of leads at 7384e329 crashed the controllers and the directory during restores, and kept the directory down for an hour. Up to 9 volumes of 40 then appeared, open and empty. For standbys four minutes were enough.

**The cause.** The directory repeats a creation without limit. Only the job's record made the volume closed, and a timer had forgotten that.

**The fix.** A creation says that a shipment or a mirror is to fill it, and the directory records that. The cell refuses it unless that job is still going on. It tells the directory so in `Declined`, and the directory frees the name, where an error would have had it ask for ever.

**Options.** Never forgetting a job without a volume would have had no bound, and would not have outlasted a store that goes back. A mark in the request's number would have worked before the upgrade's finish, but random numbers could have had it too.

**Cost.** A field in the call and in the directory's record. It holds only once version 12 is on.

**Tests.** `a_restore_whose_creation_the_directory_repeats_an_hour_later_leaves_no_open_volume` and `a_creation_whose_job_the_cell_does_not_know_makes_no_volume_and_frees_its_name`. Both fail without the check.
