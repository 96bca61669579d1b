# An attachment in a new cell was refused for good

An independent test of the protocols found this at 4c34823a. For 10 s after a cell had been added, its attachments' hosts were told that there is no such subsystem, and not to try again.

**Cause.** A gateway asked only the cells that it had heard of, and took their denials for the cluster's.

**Fix.** If those cells deny it or are slow, the gateway asks the directory for its cells, and then any new ones. If the directory is silent, the host is told "busy".

A review had also found that nearly every failure to open became "busy" with its reason dropped. Each refusal now has a reason and a status in one place, `front/nvme/refusal.rs`, and is logged within the limit that holds for strangers.

**Cost.** A denial takes one more call. While the directory is down, a host whose attachment has ended keeps trying.

**Test.** `cells::directory_stores::an_attachment_in_a_cell_that_has_just_been_added_is_not_refused_for_good`, in the simulator.
