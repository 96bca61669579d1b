# Two NVMe hosts took turns unnoticed

An independent test of the known issues showed this at 4c34823a. Two hosts on one attachment took about 400 turns in 10 s, and status had no warning.

**Cause.** Status counts the clients that are disconnected for trying to write. An NVMe session is reopened in place instead, which is also what one host's change of path causes, so that was not counted.

**Fix.** A gateway remembers the NQN of the host that last became each attachment's writer. It counts turns once a session that has written takes the writing back from another host. A single change is a VM that has moved.

**What is left.** Hosts that write through different gateways, or that have the same NQN, look like one host with two paths. To tell the former apart, a claim would have to carry the NQN, which is a new format.

**Cost.** A claim copies the host's name.

**Test.** `writers::fences::status_warns_of_nvme_hosts_that_take_turns_and_not_of_one_that_follows_another`, in the simulator.
