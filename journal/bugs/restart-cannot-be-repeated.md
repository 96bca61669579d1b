# A `weir restart` that was cut short could not be repeated for five minutes

An independent test of the operator's tools at 4c34823a found this.

**Cause.** The node whose turn it was stayed in maintenance. The next restart took that for an operator's, and so could not spare another node.

**Fix.** The restart notes the node in a file of the cluster first, and the next one ends that maintenance. The controller's record cannot say who asked without a new format.
So if an operator gives that same node at most five minutes between the two restarts, that is ended too.

**Test.** It is `real::changes::a_restart_ends_the_maintenance_that_an_earlier_one_has_left`.
