# Repair around dead links, and a bound that is kept or withdrawn
<!-- Space and redundancy: repair that goes around a dead link, and a bound that is kept or withdrawn -->

One dead link between two survivors stopped the repair of 4+1 stripes for good, while status went on promising 12 s.
Jobs now reach a node through a third one, and a piece whose target has no path at all is planned elsewhere.
Status withdraws the bound, with the reason, as soon as it knows of an obstacle and at the latest when the bound ends.

## The problem

An audit lost one node under 4+1 and cut one link between two survivors. Repair took 187 s against a stated 114, and ended
only when the link was mended. A job runs on its target, and a 4+1 stripe needs all four of its other pieces. The job
answered "unreadable", which blamed nobody, so the same target tried again for ever.

| Option | Verdict |
|---|---|
| Blame the target, and plan the piece elsewhere | Not enough. On six nodes a 4+1 stripe has one possible target, and on a full cell the plan has little choice. It is kept as the last resort |
| Run the job on a node other than the target | The controller would have to learn the graph of dead links, one failed job at a time. With a dead link at every survivor, no node can run it |
| Jobs relay their reads and puts through a third node (ee50ae2) | It passed every scenario, and needs nothing of the controller but a few addresses. It took three messages and a search for routes of its own |
| **Jobs use the relays that every link has since gained** (546350c) | Chosen, and the former was removed. It passes the same scenarios, and TLS stays end to end |

A relay reaches whatever another worker could have: if some node reaches all sources and the target, the target reaches all
sources through that node. A path of three hops is not found. The piece then goes to another target, and if there is none the
bound is withdrawn.

Three smaller things would each have broken the bound:

- A job asks every sibling for its cached blocks, and waited half a second for one behind a dead link. Jobs now remember that.
- Each job on a cut-off target took two seconds to fail, four at a time. The failure is now remembered for a second, so the
  whole queue fails at once and is planned elsewhere together. A failed job is not counted against the pace.
- The plan avoided only the last target that had failed, so two cut-off nodes could pass a piece back and forth.

## What a withdrawn bound looks like

`null` would be the natural value, but scripts compare the bound with a deadline. The largest 32-bit number gives them the right
answer, and `no_bound_reason` is there for people.

A list of known obstacles can never be complete, so the controller also remembers the earliest deadline that it has stated since
the last failure. When that passes, the bound is withdrawn until the end that it would state has stopped receding for 3 s.
Simply counting the first bound down was rejected: a pause of the metadata store is not a failure that the controller knows of,
and every bound stated after it would have been too short.

An open extent gets its 11.4 s before the bound is withdrawn, even with no gateway running. After a blackout, gateways are
usually a second or two behind the controller, and the bound would flicker at every restart.
