# Giving the controller's state owners
<!-- Control and operation: the controller's state as owners that guard their invariants, and what stays shared -->

One `Cell` with 32 public fields and 392 methods became 14 owners, which nothing outside their folders can change.
`ControllerState` keeps the steps that involve several owners. Behaviour is unchanged: 120 seeds have the same digests.
It cost a fifth more lines, and `dispatch` is still called by hand, though only inside `state/`.

## The problem

The controller had one owner, no I/O and a queue of effects, but any of 59 files could change any field. A node's entry held the
state of repair, of jobs and of the space account. The space map was changed from eight files, and each had to remember
to say by how much. A reader could not tell from a method what it might touch.

## Before and after

| Without tests | Before | After |
|---|---|---|
| Public fields of the top-level state | 32 | 0 |
| Its methods | 392 in 59 files | 152 in 19 files of one folder |
| of which involve several owners | | 90, with some short helpers |
| of which hand a call to one owner, or let the server read one | | 45 |
| of which only describe the cell for status | | 17 |
| Calls of `dispatch` | 20 in 14 files | 19 in 6 files, and it is private to `state/` |
| Lines | 11,900 | 14,400 |

| Owner | Methods | What it guards |
|---|---|---|
| `CellInfo` | 16 | No identifier is given out twice, and a store that is behind is never trusted again |
| `Membership` | 76 | A node's state, its record and the rollback quorum change together |
| `Sessions`, `Volumes`, `Tenants`, `Trash` | about 120 | Leases, owners, names and the sums over volumes |
| `Versions` | 50 | The tree, and the requests and reviews that are pending on it |
| `Extents` | 10 | The table and its sums |
| `SpaceAccounts` | 86 | Every change of the space map is counted, and a piece loses its last reference once |
| `Jobs`, `Repairs`, `Rewrites`, `Rebalancing`, `Scrubbing` | about 105 | An extent has one job and one plan at most |

## How owners work together

- **An owner takes what it needs as arguments**, so its signature says what it reads and what it changes. Those that start jobs need up to
  nine others, and get them as one `Resources`, through which nodes, volumes and extents can only be read.
- **It queues its writes and node commands** in the `Context`, and **returns what other owners must hear of**. `Membership` returns a `NodeChange`
  or a `Finding`, and `Repairs` a `RepairEffect`.
- **A cycle is broken by a value.** Admission depends on repair and encoding, which depend on admission. It now gets a `Backlog` of six figures.
- **`Node`, `Volume` and `Session` keep readable fields.** Their tables never hand out a mutable one, which guards as much as a getter for each field would.
- **State went to whoever changes it.** A node's planned moves went to `Repairs`, the pieces being built on it to `Jobs`, and its pending deletes to `SpaceAccounts`.

## What stays shared, and why

- **An extent's entry and exit** touch the table, the space map, its nodes, its keeper and three queues. One pair of functions in `state/extents.rs` does
  all of that. An owner for it would be the old `Cell` again.
- **`Sessions` and `Volumes` change each other** inside `ownership/`, since an owner is recorded on both sides. The owners in `background/` likewise see each other's fields.
- **A volume's record is saved by the step that changes it**, often after several changes. Saving by a dirty flag would change the order of writes.
- **`dispatch` is called by the steps that usually make work possible.** Running it after every step would be simpler, but would start work at other
  moments and make it part of every heartbeat and renewal. That is a change of behaviour, and was not tried. A step that forgets the call only waits
  for the next tick, at most 100 ms later.

## What it cost

The added lines are nearly all lists of arguments and imports. A single context with everything in it would have been shorter, but would
have let every method change everything, as before.
