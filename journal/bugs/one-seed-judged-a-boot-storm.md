# One seed judged a boot storm, which exceeds its limit at one seed in nine

The scenario `a_hundred_clones_on_sixteen_gateways_read_their_template_about_once_even_if_it_is_in_copies` passed at 7384e329 and failed at 3d40c659.
With three copies, the clones read their template 3.11 times from the spindles, against a limit of 3.0.

## Whether more was read than before

We ran the trial at seeds 1 to 54 on both commits, with `boot_storm 100 16 none 0 16 SEED`, and saw no increase. Figures are multiples of what one boot reads.

| Commit | Read at seeds 1 to 5 | Median | Mean | Range | Seeds at 3.0 or more | Most promoted |
|---|---|---|---|---|---|---|
| 7384e329 | 2.40, 2.08, 2.31, 1.97, 1.93 | 2.26 | 2.40 | 1.42 to 4.61 | 7 | 2.55 |
| 3d40c659 | 3.11, 2.42, 1.94, 2.30, 2.55 | 2.33 | 2.38 | 1.29 to 3.55 | 5 | 2.29 |

We had suspected 7081cb0c, which changed how dead blocks leave flash. There it changes only what the calls return.
The simulator now begins a cell with one more call, so each seed draws another schedule and other reads. [Boot storms](../boot-storms.md) had already recorded that about one seed in nine exceeds the limit, and the cause of that is still not known.

## The fix

The template in copies now boots at seeds 1 to 5, of which the first is the one that failed. The reads must meet the limit at the median, and the promotions at every seed. The template in stripes is judged as before.
No limit, load or timing has changed, and neither has the product. The test runs six trials instead of two, and two bad seeds of the five no longer fail it.
We rejected three seeds, whose median would still fail after about one change of schedules in thirty. With five it is about one in ninety.
