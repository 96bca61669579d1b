# Two NVMe hosts took turns unnoticed

An independent test of the known issues showed this at 4c34823a. Two hosts on one attachment took about 400 turns in 10 s, and status had no warning.

**Cause.** Status counts the clients that are disconnected for trying to write. An NVMe session is reopened in place instead, which is also what one host's change of path causes, so that was not counted.

**A first fix only warned,** and only of hosts at one gateway. It has been removed.

**Fix.** Before an NVMe session claims under a new fencing token, its gateway calls `FindRivalHost`. The controller asks the attachment's gateways who has the token of the last claim, which is durable. If that is a host with another NQN, the session's writes fail with a reservation conflict for as long as it lasts.
A claim between the question and the session's own makes the latter fail, as it always did, so the rules of claims and their model are unchanged. The NQN travels in the client's name, since a list of clients has no other room for it.

At first that also refused a VM that was started again at once after its host's crash, since the dead host seems connected for 15 s. So a writer that has not claimed since the session was opened is waited for, for 20 s. What the new host has read is still true then.

Three other rules were rejected. To let the newer host win would take a running guest's disk. To hold the second host's writes until the first has gone would apply them to a file system that has changed since it was read.
To bind an attachment to its first host for good is the only complete rule, but the record has no room for the NQN in version 10.

**What is left.** A second host gets in while the first is between connections, or while its gateway takes over 0.9 s to answer. The first is then the one that is refused. Hosts with the same NQN are one host, as NVMe defines it. Under a leader of an earlier release nothing is refused.

**Cost.** A change of path takes one call and one poll more, or up to 0.9 s if one of the attachment's gateways has just died. A migration whose two hosts share an attachment no longer works.

**Test.** `writers::fences::a_second_nvme_host_on_an_attachment_writes_only_if_it_comes_after_the_first_has_gone`, in the simulator. Another there has the crash. The last shows what is left, and is expected to fail.

## The fix refused a migration's target

The script of V10 could no longer set its scene at 2acf4e48: a second hypervisor's first write, through an attachment of its own, got a reservation conflict. The rival was looked for by the volume's last writer, among the gateways of the caller's attachment.
So a source that shared one gateway with its target counted as a second host, as it does in any small cluster. A rival must now use the same attachment. The test is `a_guest_migrates_to_another_nvme_host_that_uses_the_same_gateways`.
