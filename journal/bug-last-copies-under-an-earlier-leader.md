# Under a controller of 0.2.0, nobody checked for last copies

An independent test at 4c34823a gave this release's `weir disk remove` for a failed disk while another node was away, and the controller still had 0.2.0. It was accepted without `--lose-data`, in 2 of 2 runs.

The check is the controller's, and 0.2.0 has none. The command knew that, and only left the flag out.

`NodeDisk::order_with`, which every disk's command passes through, now checks status under such a leader. To give up a failed or missing disk, or to overwrite any, needs the flag unless every other node is up with all its disks, and no extent has too few pieces.

The test suggested looking only for the warning of too few pieces. That says nothing of whose disk is being overwritten, and a new leader does not give it at once.
To refuse always would have barred the replacement of one disk in a healthy cell. The cost is a needless refusal while an unrelated node is away, until the controllers are upgraded.
A node that fails between the look at status and the command is not noticed.

The test is `a_disk_is_given_up_unasked_only_while_all_other_nodes_are_whole`.
