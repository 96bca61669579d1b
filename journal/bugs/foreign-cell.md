# A cell of another cluster was taken for one's own (L8)

**How it showed.** An independent review let another cluster's controllers answer at the addresses of a directory's cells. If their own directory had been silent for 4 s, the stranger
deleted, renamed and created volumes there. If not, it still changed a volume's tenant. Commands and gateways that had the addresses from it used those cells too.

**Cause.** The directory knew a cell only by its addresses and its number, and its links named no store.

**Fix.** The directory records each cell's store when it first meets it, and keeps its links to that. While a cell fails, it asks who answers there instead. It takes another store only
if that has obeyed it last, or has neither a directory nor volumes, as when a cell that is gone has been started on an empty store. Until all cells have version 9 it takes any, or one that it had met on an empty store could never get its own back. Commands that change a cell, and gateways before they
open a volume there, ask the directory for the stores.

**Tests.** Those with `another_cluster` in their names, in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs) and the real
[`identities.rs`](../../crates/weir/tests/real/identities.rs).

**Cost.** Version 9 adds two calls and a record. A command makes two more calls, and a gateway one for each cell. Commands for nodes and deleted volumes wait 3 s for a directory that is down, and a gateway's
first client in a cell half a second for each of its processes. Both then go on unchecked. A gateway that has joined the wrong cell must be restarted. Status and lists are not checked.

## A process that starts

A command, a gateway that starts, a blank node and a directory on an empty store have only addresses, and took whoever answered there for their own. Nothing that they are told can show that
another cluster was meant, so it takes a setting: `--cluster-name`. A link to a controller or a directory that knows no store yet sends the name ahead of its calls, and a server with another name,
or with none, takes none of them. `weir up` draws a name, and the deployment guide puts one in `cluster.env`, which `weir join` installs.

**Tests.** `a_command_deletes_nothing_in_another_cluster_at_the_address_that_it_is_given`, and those after it in `identities.rs`.

**Cost.** A flag, and one small frame for each such connection. It needs no new version, since release 0.1.0 ignores the frame. A running cluster must be named from its controllers outwards.

**Rejected.** A store's identity as the setting: it is not known when the configuration is written, and a directory may start on an empty store. A name that `weir join` makes up: a machine that joins
again for new credentials would be refused by controllers that have not been restarted, and its authority names the cluster already. Refusing callers without a name: every existing script would stop.

## A caller without a name

We first wrote that no fix was possible, since a caller with only an address sends the same bytes whichever cluster is meant. That was wrong: the server can refuse to guess. An independent review
deleted a named cluster's volume in that way, and for good, since `--keep-deleted` was zero.

A controller or directory with a name now takes no call on a connection that has given neither the name nor a store. A role without TLS needs a name to listen beyond loopback, and deleted volumes are kept for a day.

| Option | Why not |
|---|---|
| Refuse only changes | Every call would need sorting. Another cluster's "Healthy" is a wrong answer too, and some reads give out the stores, which stand in for the name |
| Ask for the name on connections that give a store too | Release 0.2.0 sends only one of the two, and naming a running cluster would cut off its gateways |
| Spare callers with a certificate | Two clusters may share an authority |

Our first version refused every such call. Nodes send no store ahead of their heartbeats, so naming a running cluster would have cut them all off. A heartbeat that names a store itself now passes, and so does a node's
greeting. A process without a name also neither leads, copies nor restores a named store in etcd.

Two clusters without names can still meet on one machine's loopback. The addresses of etcd [are covered separately](foreign-etcd.md).

## Tests that were replaced

`a_command_that_is_given_only_an_address_deletes_nothing_in_another_cluster_there` is no longer expected to fail, and also checks the message. Tests that reach a local cluster by its address now give its name.
