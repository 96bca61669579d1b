# Two NVMe hosts took turns unnoticed

All that is described here has since been deleted: [an attachment now belongs to one host for good](../nvme-hosts.md).

An independent test of the known issues showed this at 4c34823a. Two hosts on one attachment took about 400 turns in 10 s, and status had no warning.

**Cause.** Status counts the clients that are disconnected for trying to write. An NVMe session is reopened in place instead, which is also what one host's change of path causes, so that was not counted.

**A first fix only warned,** and only of hosts at one gateway. It has been removed.

**Fix.** Before an NVMe session claims under a new fencing token, its gateway calls `FindRivalHost`. The controller asks the attachment's gateways who has the token of the last claim, which is durable. If that is a host with another NQN, the session's writes fail with a reservation conflict for as long as it lasts.
A claim between the question and the session's own makes the latter fail, as it always did, so the rules of claims and their model are unchanged. The NQN travels in the client's name, since a list of clients has no other room for it.

At first that also refused a VM that was started again at once after its host's crash, since the dead host seems connected for 15 s. So a writer that has not claimed since the session was opened is waited for, for 20 s. What the new host has read is still true then.

Three other rules were rejected. To let the newer host win would take a running guest's disk. To hold the second host's writes until the first has gone would apply them to a file system that has changed since it was read.
To bind an attachment to its first host for good is the only complete rule, but the record has no room for the NQN in version 10.

**Cost.** A change of path takes one call and one poll more, or up to 0.9 s if one of the attachment's gateways has just died. A migration whose two hosts share an attachment no longer works.

**Test.** `writers::rival_hosts::a_second_nvme_host_on_an_attachment_writes_only_if_it_comes_after_the_first_has_gone`, in the simulator. Another there has the crash.

## The fix refused a migration's target

The script of V10 could no longer set its scene at 2acf4e48: a second hypervisor's first write, through an attachment of its own, got a reservation conflict. The rival was looked for by the volume's last writer, among the gateways of the caller's attachment.
So a source that shared one gateway with its target counted as a second host, as it does in any small cluster. A rival must now use the same attachment. The test is `a_guest_migrates_to_another_nvme_host_that_uses_the_same_gateways`.

## The first host was not there to be seen

That fix let a second host in while the first was between connections, or its gateway took over 0.9 s to answer. An independent test of the clients at ec247dfe also showed that the second need not write:
it got the disk by a claim ahead, if it was back first after a gateway's restart. And two hosts with one NQN both wrote.

**Cause.** Only a live connection said who had the disk, so silence counted as absence.

**Fix.** The volume's record names the host that was last let in, by a digest of its NQN. `AdmitHost`, which replaces `FindRivalHost`, and a claim ahead both record it. For any other host:

| The recorded host | The other's write |
|---|---|
| Is connected, and has only been claimed ahead | Goes ahead |
| Is connected | Is refused, after 20 s unless the first has written meanwhile |
| May be at a gateway that is silent or missing | Waits |
| Is at no gateway, as all of them say | Waits, and goes ahead once that has been so for 20 s |

Version 10 needed no new field. The note is a last claim of an attachment that does not exist, which 0.2.0 and 0.3.0 keep or drop, and never match (`ownership/writers/hosts.rs`).

**Hosts with one NQN** count as two if their identifiers differ, and both have a path to one gateway, from different addresses or from loopback. The identifier alone would cost a healthy host its standby path.
Before 6.5, `nvmf_parse_options` in Linux draws a new one at each `nvme connect` that gives none. So two identifiers at two gateways are exactly what one such host sends.

**Why the wait ends.** We first meant to bind an attachment to its host for good. But Linux draws its default NQN at each boot, so a host that has rebooted can look like a second one. It must get its disk back,
and its former self sends what a host that is cut off sends, which is nothing. So a host that has reached no gateway for 20 s after its keep-alive has run out can lose the disk to a second that is waiting. It is then refused itself, so the two never take turns.

**The model** is `weir_model::rival_hosts`. It showed that a host which has asked to write must stop counting as a reader at once, before its claim.

**Cost.** The first write of another host on a used attachment waits for 20 s, and for 35 s after a crash. While a gateway of the former host is dead, it waits until `weir volume evict --all`. A host's first write takes a poll and a commit more.
Under a leader of an earlier release nothing is refused.

**Tests.** These failed without the fix, in `writers::rival_hosts`: `an_nvme_host_keeps_its_attachment_while_it_is_between_connections`, `an_nvme_host_keeps_its_attachment_however_long_its_gateway_is_silent`,
`two_hosts_with_one_nqn_do_not_both_write` and `a_second_host_that_only_rests_does_not_get_the_disk_by_being_back_first`.

## The record refused an only host

An independent test of that fix at 11d2111a found two regressions, each for a host with a new NQN.

| It showed | The cause | The fix |
|---|---|---|
| A host that had begun to write under 0.3.0 got reservation conflicts when its gateway died | 0.3.0 had kept the note of its predecessor | The note has the newest fencing token that was admitted, and is void once a later one has claimed |
| A host that had only read for a minute was refused when its standby died, and waited in an outage | Its predecessor's absence was counted only while a write asked | The polls of claims ahead count it too, and drop the note. The successor counts as a reader until it writes |

A silent gateway now makes the write wait, and the log says why. So only a rival that is seen causes a refusal. Each admission under a new token writes the record, and does not wait for that.

The tests are `a_host_is_forgotten_once_an_earlier_release_has_let_a_later_connection_write`, `a_host_that_left_long_ago_does_not_hold_up_its_successor_at_a_fault` and the one after it. They were written with the fix, so only that test's scripts were seen to fail.

By reading, a standby of 0.3.0 could pass for the leader during a failover, and so admit any host. A gateway now believes that the call is lacking only just after a leader has answered. The test is `a_standby_of_an_earlier_release_admits_no_second_nvme_host_while_nobody_leads`.

## A host that only read counted as the writer

An independent test of these fixes at 4770a21a had two hosts on one attachment. The writer was away for 50 s, and the controller or the gateway restarted. Its next write got a reservation conflict. Release 0.3.0 lets it write.
The reader had been given a claim ahead, and only the leader remembers that it had not written then. After a gateway's restart nobody can know. To give no claim ahead to a new host was tried first, and left an only host waiting in an outage.

## Absence was taken for a crash

That bug and the takeover after 20 s had one cause. A host that was cut off lost its disk, so that one which had rebooted with a new NQN could get it back.

We had weighed that wrongly. Only the kernel's default NQN changes at a boot. The guide of 0.3.0 and both drivers connect with `nvme connect`, and libnvme takes the NQN from `/etc/nvme/hostnqn`, or else from the UUID in DMI or the device tree.

**Fix.** The recorded host is followed only once it has **left**: it has shut its last path down, or `weir volume evict --all` has given it up. Linux sends a shutdown when a controller is deleted, and not when it recovers from an error or resets (`nvme_tcp_teardown_ctrl`).
The gateway reports that with `ReportShutdown`, and the leader polls for the host's other paths. A new connection takes it back. The wait of 20 s remains, for a living host that has been evicted.
That a claim was made ahead for a host that had not written is now a note in the record too, in place of the leader's memory.

At first no new NQN could follow unaided. But a host that writes to `/dev/nvme-fabrics` itself then needed an operator after each reboot, which it did not in 0.3.0. So the record also notes the writer's address, or its gateway if it is local.
A write from there follows after the 20 s, as before. That leaves the bug to hosts behind one NAT, and `an_nvme_host_that_is_away_keeps_its_attachment_from_another_with_its_address` is expected to fail. The model has no addresses.

**The model** now lets a host stay away for any time, and finds the old rule as the flaw `TakesAbsenceForACrash`.

**Cost.** After a crash, another NQN's writes on the same attachment wait for an operator, and status says so. A shutdown waits for a poll and a commit, for 1 s at most. A host's first connection writes the volume's record.
If the writer has disconnected, a reader has got the claim, and that reader's gateway then restarts, the reader counts as the writer, since it may have written.

**Tests.** `an_nvme_host_keeps_its_attachment_however_long_it_is_away` and `an_nvme_host_that_only_reads_keeps_no_other_from_writing_after_a_failover_either` were expected failures.

**That fix took a connected host for gone,** as an independent test at e0e66f8a showed. It removed its standby path while its other gateway stalled, and the poll's silence counted as no path.
A shutdown now counts only if every gateway that may have a path has answered, and has named its clients. So one beside a dead gateway, or within 15 s of another path's death, leaves the next host waiting for an operator.
The test is `a_host_that_removes_one_path_while_its_other_gateway_stalls_has_not_left`.

## Two hosts with one NQN

A path shows an NQN, an identifier and an address. One host may have an address for each path, and before Linux 6.5 an identifier for each. So two hosts with one NQN at two gateways send just what one host may send. With one identifier too, that holds even at one gateway.
Any rule that refused the second would refuse a healthy host at its failover. To ask over the first path whether the second is its own would settle it, but NVMe has no such question.

That held only while no host had to keep one identifier and one address. Both are now demanded, which also ends the takeover from the same address, and the second host beside a gateway of 0.3.0.
