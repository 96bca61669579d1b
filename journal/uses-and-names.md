# Who uses a volume, and what its name stands for
<!-- Volumes: one record of uses that only a goodbye, an eviction or a takeover ends, URIs with an anchor, and held names -->

## The problem

Whether a volume was unused came from five sources: a poll of every gateway, a record for each session that ended 2 s after its renewals left the volume out, 20 s of
grace after a restart, a note of whether a socket had failed with a timeout or a reset, and a survey every 5 s of clients of the plain URI. Each had been added for one bug.
[Two bugs](bugs/guest-loses-its-disk.md) were left, beside [the reset](bugs/cinder-ends-a-waiting-guest.md#a-reset-looked-like-a-hang-up). In each, a live guest and a dead one send the same bytes, so no further source could have helped.

## Uses

| Option | Why, or why not |
|---|---|
| A longer grace | QEMU reconnects only at its next request, which may be in a month |
| One flag for each attachment and gateway, cleared at a goodbye | `qemu-img info` on the same URI says goodbye too, and would clear the guest's flag. It has no place for the plain URI |
| An entry made by the lookup | It saves a round trip. But lookups are also made for `NBD_OPT_INFO` and for sizes, and one whose answer is lost leaves an entry that no gateway will ever end |
| **An entry for each connection, which its gateway reports** | Chosen. The gateway knows of every entry that it has asked for, so it can end each |

The model (`weir_model::uses`) has two clients and four connections, and finds each of six planted flaws. Its first run also corrected the promise: a client whose handshake straddles
another's write is overtaken although it was let in afterwards. "Later" means a later fencing token, as it does for writing.

Four details took thought.

- **A claim that is made ahead is no takeover.** A visitor that rests for 2 s becomes the writer without a write. It ends other uses only if its departure says that it wrote.
- **A takeover ends only uses without a connection.** An overtaken client that is still connected goes on reading. So no entry needs a flag.
- **The record must not grow with reconnections.** Of the absent entries that end together, only the latest is kept. To keep the oldest is one of the model's flaws.
- **An absent reader stops no deletion.** Otherwise each interrupted backup would stop the pruning of snapshots. It loses nothing but a name, and that is held.

**What failed.** The report first ran beside the opening for writes, to save time. But a writer claims again as soon as it hears of an opening, which shuts the new connection out.
With disks of 10 ms, `what_an_attachment_s_older_connection_has_forwarded_is_dropped_once_a_newer_one_writes` found the wider window. The report now comes first.

## Names

| Option | Why, or why not |
|---|---|
| Serve a freed name only to new clients | A returning client's handshake is the same as a new one's |
| Hold every freed name for a time | That is a timer again, and it would refuse the common swap of two names |
| Let a renamed volume keep answering to its old name | The guest would go on, but each lookup and the directory would need aliases. The refusal tells the operator before any harm |
| **Print an anchor, and hold a bare name only if a client has it** | Chosen. Those who use what Weir prints never meet a held name |

The refusal of a rename is a courtesy that the command asks for first. Safety rests on the hold, which the cell makes in the step that frees the name. The directory frees a name only on a
list from its cell, and that list has the held names, so no commit in two phases was needed.

A use keeps the name that its client has asked for. At first it kept only a flag, which a rename cleared. A rename there and back then left a running guest's name unprotected.

## What it costs

- A handshake takes one more call, with a commit. The lookup no longer commits. A gateway has one report under way, with up to 512 events. With commits of 100 ms, 600 simulated guests connect within 5 s, where a commit each would take 60 s.
- A refusal for a connected client takes 1 s, since its goodbye may be on its way. A command on an unused volume no longer waits for any gateway, nor is it refused because an unrelated one is silent.
- A killed client that could write needs an eviction or a detach. So does a guest that was cut off, came back, only read, and left: that looks like a visit. On a shared volume's plain URI, no write ends another use.
- A goodbye is lost if its gateway dies before a controller has it.
- Held names stay until they are released, and nothing bounds their number.

A use that the recorders cannot save [leaves a note](bugs/unsaved-use-was-forgotten.md) on those that are left.

## What remains

- Before the finish of the upgrade nothing new can be stored. So no name is held, the record for each session stands for a use, and the notes of silent guests and `ReportShutdown` stay. They can go with version 10.
  A gateway's restart no longer ends such a use, but a reset on the plain URI does.
- Going on from a backup of the metadata forgets the uses and the holds since then.

## Replaced tests

| Test | Change | Why it is as strict |
|---|---|---|
| `an_nbd_client_whose_connection_was_reset_as_it_was_cut_off_keeps_its_attachment` | No longer expected to fail. It calls `close`, since a client that is dropped with nothing outstanding now says goodbye | The gateway gets the same bytes as before |
| `a_guest_is_expected_back_at_a_restarted_gateway_despite_another_client_or_a_failover` | The detach is refused after 20 s too, and succeeds after an eviction | It demands one more refusal |
| `what_a_missing_gateway_served_is_in_use_until_it_is_back_or_given_up_or_replaced` | Renamed. The gateway's return or replacement no longer frees the volume | It demands two more refusals, and the same success after an eviction |
| `neither_a_volume_nor_a_snapshot_is_deleted_under_a_reader_whose_gateway_stalls` | The code is `volume_in_use`, not `gateway_silent` | The same commands are refused, and name the gateway |
| `a_volume_that_is_attached_or_has_a_client_is_deleted_only_by_force` | "(writing)" is looked for in `volume show`, not in the refusal | The refusal must name the client at once, not eventually |
| `a_volume_is_renamed_under_its_clients_and_an_attachment_s_uri_still_leads_to_it` | Its load has bare names, so the rename takes `--force`, and the way back `release-name` | It demands two more refusals, and the same undisturbed load |
| `a_guest_keeps_its_attachment_while_its_gateway_is_stopped` | The killed guest must be evicted | It demands one more refusal |
| Cinder's `test_a_deletion_spares_a_guest_that_is_between_connections` | The guest's connection is reset, and it does not come back while the driver waits. The driver's own wait of 12 s is gone | The same refusal and write, without the guest's help |
| `a_disk_that_is_never_written_outlasts_any_number_of_migrations_whether_they_succeed_or_fail` | The end that leaves says goodbye. Without that, the 33rd migration is refused until an eviction | The same 40 migrations must succeed |
| `a_loaded_cluster_goes_forward_back_and_forward_for_good_with_no_error_at_a_client` | It evicts before its rollback, since a client left just before a gateway of 0.3.1 stopped | The load and the bytes are checked as before |
| Three unit tests that called `check_unused` with a poll: of a lost term's answer, another tenant's lookup, and a new tenant | They ask the poll, the record, and the check of tenants | Each has the same scene and outcome |
| The script `guest-reconnects-to-another-volume delete` | Its scene needs the freed name to be given out, which is now refused. `a_guest_of_a_bare_name_never_reaches_the_next_volume_of_that_name` takes its place | It demands the refusal, the guest's error, and untouched bytes in the next bearer. `a_guest_of_a_printed_uri_follows_a_rename_and_gets_nothing_after_a_deletion` has the scene with the name given out |

## Finer rules of evictions

This is the detail behind [the manual's page](../docs/guide/volumes.md), as it stood at release 0.4.0.

**`weir volume clients NAME`** lists the connections of a volume or a snapshot at every gateway, the clients that have gone [without a goodbye](../docs/design/uses.md), and the gateways that did not answer.
**`weir volume evict NAME ID...`**, or `--all`, disconnects them, drops what they have queued, and ends their use of the volume. It returns once their gateways have confirmed it, or have lost their
leases. A write that has been offered to the nodes cannot be dropped, so the command waits until that has ended too. If the nodes are out of reach for 10 s it fails, and
`--all` then waits for the writes of every client that has gone. A gateway that has lost its lease disconnects all its clients in the cell. An evicted client may connect again, as QEMU does. To keep it from writing, give the volume to another with `attach --force`.

## The rules in full

This is the detail behind [the manual's page](../docs/design/uses.md), as it stood at release 0.4.0.

| A use ends with | Which uses |
|---|---|
| `NBD_CMD_DISC` | That connection's |
| An NVMe shutdown | That path's. The shutdown of a host's last path also ends those of its broken paths |
| A write of a later connection | Those of earlier connections that have ended. On a shared volume, only those of the same attachment |
| `weir volume evict` | Those that it names, or all. A change of tenant evicts the old tenant's clients |
| The end of an attachment | Those of its connections that have ended |

A gateway sends its arrivals and departures in batches, so guests that connect together share their commits. A connected client never waits for a report, and its goodbye is kept until a controller answers.

A snapshot's held name also holds its volume's name, once that is free. A deleted volume may be brought back under its own. `weir volume list --held-names` lists them.

### Before `weir upgrade finish`

Gateways report no client, and Weir prints bare names and holds none. A volume is in use from a lookup until its gateway's renewals leave it out.
If the gateway restarts first, the use lasts until a later write, an eviction or a detach, also after the finish. So may that of a client which left in the last 3 s before the restart. At the finish, each gateway reports the clients that it has.

### Where it is decided

| Decision | File |
|---|---|
| When a use ends, and what is refused | `decisions/ownership/uses` |
| Which names are held | `decisions/ownership/held_names.rs`, `directory/volume_index/held_names.rs` |
| Reporting connections | `gateway/discovery/uses.rs` |
| Following an anchor | `gateway/front/exports.rs` |
| Uses before the finish | `decisions/ownership/sightings.rs` |
