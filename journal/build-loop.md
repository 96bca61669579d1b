# A shorter loop of building and testing
<!-- Finding out whether it is right: two profiles, one runner, and the last release's own program in the tests of upgrades -->

At 1f80aa91, `make test` took 1,474 s from a clean checkout on 32 cores. Its steps ran in turn, Cargo ran 37 binaries one after another, and one test compiled the workspace a second time.

## Profiles

Each row builds the workspace's crates up to `weir-sim`, and then runs 24 seeds, on an idle AMD EPYC of 32 cores. The builds were timed once. The seeds' figure is the median of three runs, which differed by up to a sixth.

| Level | Optimised across code units | Incremental | Line tables | Build, s of processor time | Seeds, s of processor time |
|---|---|---|---|---|---|
| 1 | Yes | Yes | Yes, as at 1f80aa91 | 1,510 | 69 |
| 1 | Yes | Yes | No | 902 | 67 |
| 1 | Yes | No | No | 791 | 60 |
| **1** | **No** | **Yes** | **No** | **612** | **88** |
| 1 | No | No | No | 615 | 79 |
| 2 | No | Yes | No | 801 | 77 |
| **2** | **Yes** | **No** | **No** | **1,103** | **51** |

We had expected the optimisation across code units to be the largest cost. Line tables cost twice as much, and a panic names its line without them.

No one profile is best for both uses. An edit and one scenario are nearly all build, so `dev` is the cheapest to build, at 41% of what it was. The whole suite spends several times its build on running, so `suite` is the fastest to run, and still builds in less than before. The release profile is unchanged, and `quick` is the same without its link-time optimisation.

## The runner

`cargo nextest` runs each test as a process from one queue, with the seeds and the longest tests first. The linters run beside the build, in a folder of their own. `make quick` now goes by crate, which replaced a list of 74 slow tests that nobody kept current. No test was dropped.

## The result

At 883122c1, `make test` took 591 s from a fresh clone on the same 32 cores, with other work running beside it. The build took 230 s of that, and 3,040 tests took 348. Both this figure and the earlier one are single runs, with the tools already installed.
The first run on a machine also builds 0.3.1, once. We timed an edit of the controller only through its parts: the profile above, and [the split](rooms-of-the-controller.md).

## Upgrades

`real::upgrades` used to apply a patch for an imagined next release, and compile that. It broke whenever a patched file changed, and it never ran a real release. It now runs 0.3.1, which `scripts/last-release` builds once from Git's history and keeps beside the other tools.

`real::old_clusters` has that program switch the stored cluster of 0.2.0 to version 10, with no gateway running, so that the data stays as it was written. This release then opens it, as a user's would.

### Replaced tests

The two tests of upgrades keep their steps, from 0.3.1 to this release instead of from this release to the imagined one. They lose the imagined call and field, whose gates `compat`'s own tests and the samples still cover. The test of a skipped release now covers versions 8 and 9.
