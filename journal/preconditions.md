# Preconditions
<!-- Control and operation: why every change through the API needs the tag of an earlier answer, and what a tag is -->

**The problem.** In 0.3.1 a request could [land after later ones](bugs/late-unguarded-requests.md) if its caller gave up within 18 s and the network lost the hang-up. The Cinder driver's tests showed a deleted volume coming back.
Leaders already demanded a stamp for each change, but the API server returned that stamp on its caller's behalf, and could only guess that the caller was still there.

**The decision.** The caller brings the stamp, as RFC 9110's `If-Match`. Without it a change gets RFC 6585's 428, and with an outdated one 412. The rules of 9 s and 18 s are gone.

## How it works

The directory, or the only cell, numbers the commands of its term, and remembers the last one for each name. A tag is the term and the present number. Nothing is stored.

1. A request gets its **turn** if no command about its names has a higher number than its tag. It then has the highest itself.
2. Before each change, and after it has the stamp for that change, the server asks whether the request still has its turn.
3. A later request first takes the turn, and then looks the volume up in its cell, which voids the stamps there. So the earlier one fails either the question or the stamp.

`weir_model::turns` checks this through failovers of both leaders, with five planted flaws. One of them asks before it has the stamp, which is the natural order and is wrong.

## Options

| Option | Verdict |
|---|---|
| A tag made of the volume's identifier and revisions, with `If-None-Match: *` for a creation | "Absent" is true again after a deletion, so a late creation lands. A change that finds nothing to do would need a commit, and a freed name a record |
| One revision for the whole cluster | Any two busy callers starve each other |
| A tag with a stamp of each cell | A reading would need every cell, and a creation does not know its cell. With one keeper, cells need nothing new |
| Checking the tag only when the request begins | A server that stands still afterwards lands the change late |
| Tokens for idempotence | They recognise a repeat, and say nothing of order |
| One book of names for all callers | A tenant's admin could keep a platform from capping or deleting its volume. So a narrow caller's changes outdate only its own tags, and the guards `?id=` and `?revision=` stay for comparing states |

## Against starving

- Names are compared one by one, so volumes never disturb each other. A full book of 16,384 names used to be emptied, which would now stop every request under way. It forgets its older half instead.
- A clone only reads its source. It outdates the tags for changes of the source, and not those for other clones. Its passing snapshot is taken with stamps from the keeper, so it voids nothing there.
- A loser that came back with a new tag at once would stop the winner halfway. So a turn is held for up to 10 s, and the next request waits. With 3 s, a detach stopped a change of tenant that only waited for a frozen gateway's lease. With 12 callers at one volume, none is stopped after it has begun. Safety does not rest on that time.
- A `GET` during a held turn gives a tag that is outdated already, since its answer may lack the change.

## Cost

A reading takes one more call to the keeper. A change takes three more: to begin, to check and to end. The check replaces the first try where the keeper decides the change itself. None of them commits, and they share one connection.
A failover outdates every tag, so a request that waited through one now gets 412 and is repeated. If a server dies during a request, the next change of that volume waits for up to 10 s. A caller that has no tag pays one more request. The drivers keep the last one.

**Upgrades.** The keeper's call is stored nowhere, so it works before the switch. Beside a leader of 0.3.x, a new server reads without tags, and refuses changes with `needs_upgrade`. New drivers work with old servers, which give no tag and need none.

**A reading calls nothing off.** Both drivers skipped the deletion of a volume that they could not see, which left a creation that they had given up free to land. They now send a change that finds nothing to do, and look again.

## Replaced tests

| Gone | Its successor, and why that is as strict |
|---|---|
| `a_change_that_comes_long_after_its_connection_s_last_answer_must_be_repeated`, `a_change_that_is_pipelined_behind_a_late_request_does_not_land`, `a_change_at_the_end_of_a_pipeline_that_trickles_in_does_not_land` | `no_change_that_the_network_has_held_up_lands_after_a_later_one` pipelines late changes behind a reading on a used connection. It demands their refusal with no delay at all, where the old ones needed 19 s. A late request that nothing has followed may now land, which the promise allows |
| `a_busy_connection_is_kept_for_a_while_and_ended_before_it_is_too_old_for_a_change` | None. It tested the rule of 9 s |
| The Cinder driver's expected failure, and its twin that waited 20 s | `test_a_late_request_does_not_create_a_deleted_volume_again` gives up at once, and demands `precondition_failed` |
| The deadline in `every_command_succeeds_within_a_few_of_an_api_server_s_tries` | It keeps its 18 s and three tries, and now also takes a turn |

Five tests of the controller's state expected a snapshot to be listed at its cut. They now make the call that lists it, and so does `no_gateway_learns_an_identifier_that_is_not_saved`, whose snapshot is now cut before the nodes are lost, so that there is something to hide.
The Cinder driver's test of a gateway that falls silent at the last moment sent its request twice with one tag. The second now comes from the driver's own repeat.
The helper of `real::api` and the audit's caller now send a change again with the newer tag after 412 or 428. So their late requests test the guards alone, as before.

## Finer rules of tags and guards

This is the detail behind [the manual's page](../docs/guide/api.md), as it stood at release 0.4.0.

A tag stands for a moment, so the tag of any answer serves for any change, at any server. Lists have one, and so does the 404 for a volume that is not there yet. A change's answer has the tag for your next change.
Changes of different volumes never outdate each other's tags, and neither do clones of one source. A snapshot counts as a part of its volume, and a clone conflicts with a change of its source.

Requests for one volume take turns. One that has run for over 10 s can be stopped by the next, and then gets 412 with `may_have_changed: true`. A repeat completes it.

The changes of a tenant's admin or of the backup role outdate only that caller's own tags, so that they cannot lock a platform out. To act only on what you have seen, whoever changes it and however often you repeat, add guards:

| Give | And it cannot |
|---|---|
| `?revision=`, with the volume's `attachments_revision` | Attach again after a detach, or end a later attachment with the same key. Nor can it delete, roll back, grow or reconfigure the volume, or take a snapshot of it, after a later attach or detach |

A detach raises `attachments_revision` even if no attachment has the key. It waits for a change of tenant that has begun, since that cannot be called off.

To open a volume or a snapshot without an attachment, use its `export`, which leads to no other. A rename needs `force` if a client has opened the volume by its name alone.

A volume is cloned by way of a snapshot named `cloning-...`. If a server dies meanwhile, a repeat of the request deletes that snapshot, and otherwise the controller does after 8 to 16 minutes.
