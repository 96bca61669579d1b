# An attachment belongs to one NVMe host for good
<!-- Volumes: why no NVMe host takes an attachment over from another, and how a host is recognised -->

Release 0.3.1 let a second NVMe host follow the first on one attachment. It had to guess from polls, silences and a timer whether the first had gone.
[Five rounds of fixes](bugs/nvme-hosts-take-turns.md) each added a note or a wait, and these were still open:

- Two hosts with one NQN both wrote, if they also had one identifier or no gateway in common.
- A host with the first one's address took the disk once the first had been away for 20 s.
- Beside a gateway of 0.3.0, a second host wrote at once.
- After a disconnect beside a dead gateway, the next host waited for an operator.

Only whoever starts a VM knows which host should have its disk, and they already say so by making an attachment.

## The rule

An attachment records its host's NQN, identifier and addresses. They come from the attach, or else from the first Connect, which is answered only once the recorders have saved them.
Every other Connect is refused. Nothing but a new attachment changes the host. Linux's own target and SPDK also check a list of hosts.

That deleted both `rival_hosts.rs`, `route/nvme_host.rs`, four kinds of note and two waits of 20 s. The model `weir_model::nvme_hosts` shows that an answer before the save lets a second host in once the store is lost.

## Which addresses

A host with a path through each of two networks has two addresses. So do two clones that have one path each.

| Option | Clones at two addresses of one network | A host on two networks |
|---|---|---|
| Any address, as in Linux's target | Both write | Works |
| One address for each gateway | Both write, if each uses another gateway | Works |
| **One address, unless more are listed** | One is refused | Needs the list. OpenStack reports only one address, which is often that of its management network |
| One in each portal's network, unless they are listed | One is refused, unless it reaches a network first | Works |

The last was built first, and was one more guess. It stays only for connections from before `weir upgrade finish`, whose hosts could list nothing and must keep their paths. It can go with version 10.
There a further address is taken only at a gateway that the host has not used, and only if that gateway's portal is in the same network. So a list of single addresses in `--nvme-from` does not make each a network.
At first only `--nvme-from` told the networks. That refused Linux's second path in an independent test, whose one /16 covered two subnets. The subnet of the portal's interface now counts too.
What remains is in [the fault model](../docs/design/fault-model.md#what-cannot-be-told-apart).

The drivers give the NQN and the identifier. Proxmox's asks its kernel for its address towards each portal, which it knows only from an attachment. If those differ, it attaches again and lists them.
A single one is not listed, since it would be wrong behind address translation. Cinder's driver runs on another machine, and OpenStack's one address is often the wrong one, so it has a setting.

## The upgrade

| Who | What happens |
|---|---|
| A cell of version 10 | Its records have no field for a host, so the same bytes are cut into last claims of an attachment that does not exist. After the switch, each connected host is moved to the field, and any other when it connects |
| An older attachment | It goes to the host that 0.3.1 has noted, or else to the connected one that wrote last, or else to the one that connected first |
| A gateway of 0.3.1 | It asks before a claim, and the leader applies the new rule. Another host's writes wait there, since that gateway would turn a refusal into an I/O error, and cannot say which networks a host has |
| A gateway of 0.3.0 | No new attachment may name it. It reports only addresses, so the leader polls it before each new writer's claim. Two hosts behind one address look alike there until it is upgraded |
| A leader of 0.3.x | A gateway asks it what 0.3.1 would, at the Connect, and asks again after the switch. So the controllers go first |

We had meant `weir upgrade finish` to refuse while an attachment has two hosts. That is needless: every gateway has been restarted by then, and has asked about each of its hosts.

## What it costs

- A host's first Connect at each gateway takes a call, a commit and a save. Later ones take nothing, since the lookup has the host. A change of path no longer takes a call and a poll.
- A host that gets a new NQN, identifier or address needs a new attachment.
- Linux before 6.5 draws an identifier at each connect that gives none, so such a host needs `/etc/nvme/hostid`. Distributions make that file, and so does the plugin for Proxmox.
  To accept any identifier would have let in two hosts with one NQN behind one address.
- A host that only reads now keeps others out too.

## Replaced tests

All are in `writers::nvme_hosts` unless the row says otherwise. Each successor tries a second host that differs only in its NQN, only in its identifier and only in its address, and wants its Connect refused. That is stricter than a write that fails.

| Of `writers::rival_hosts` | Successor |
|---|---|
| `a_second_nvme_host_on_an_attachment_writes_only_if…`, `an_nvme_host_that_has_connected_again…`, `two_hosts_with_one_nqn_do_not_both_write`, and the expected failures `two_hosts_with_one_nqn_and_one_identifier…` and `…and_no_gateway_in_common…` | `a_second_host_is_refused_at_every_gateway…`, `of_two_hosts_that_connect_at_once…` |
| `…while_it_is_between_connections`, `…however_long_it_is_away`, `a_second_host_that_only_rests…`, `a_host_that_has_come_back_after_a_shutdown…`, `a_host_that_removes_one_path…`, and the expected failure `…from_another_with_its_address` | `a_host_keeps_its_attachment_however_it_has_gone…`, in 32 cases |
| `…however_long_its_gateway_is_silent` | The same name |
| `a_guest_migrates_to_another_nvme_host…` | `a_new_attachment_gives_the_disk_to_another_host…` |
| The nine that wanted a second host, a new NQN or a new identifier to follow on the same attachment | None. That is now refused, and the successor of the last row has the way by a new attachment |
| The model `rival_hosts`, and `a_host_is_forgotten_once_an_earlier_release…` | The model `nvme_hosts`, and `the_host_that_the_last_release_has_noted…` in `records/writers/nvme_hosts.rs` |

`a_standby_of_an_earlier_release_admits_no_second_nvme_host_while_nobody_leads` keeps its name. The leader now dies during the second host's Connect, at 60 moments, and not before its write.
`hosts_whose_attachment_has_ended_pin_little_with_half_writes` now gives each of its 16 hosts an attachment of one shared volume. Its load and its limit are the same.
