# One seed judged the reads of a flood, which vary tenfold between seeds

The scenario `quiet_volumes_stay_quick_beside_random_floods` passed at 7384e329 and failed at 1004cd15. Its floods of 64 KiB read 38 MB/s, against a limit of 40.

## Whether anything had become slower

We ran that flood at seeds 1 to 16 on both commits, and saw no slowdown.

| Commit | Floods read, MB/s | Median |
|---|---|---|
| 7384e329 | 57, 66, 69, 74, 78, 78, 80, 97, 112, 125, 137, 143, 182, 272, 284, 871 | 105 |
| 1004cd15 | 38, 58, 65, 69, 75, 84, 91, 100, 106, 109, 110, 113, 161, 165, 188, 338 | 103 |

The floods wrote 81 to 113 MB/s before, and 85 to 110 after. Sixteen seeds cannot show a small change in how often a run is as slow as the slowest here.

## Why it varies

The test measures two seconds, which begin half a second after the floods. When we let the failing seed run on, the next periods of two seconds had 119, 86, 92, 81, 117 and 297 MB/s. Two other seeds rose beyond 1,200, which only flash can give.
So the figure seems to depend on how soon the cache warms, while the spindles also take the floods' writes. We did not count the hits. Any new call at a cell's start draws another schedule, and so another figure.

## The fix

That flood now runs at seeds 1, 2 and 3, of which the first is the one that failed. The quiet volumes must meet their limit at each, and the floods must meet theirs at the median. No limit, load or timing has changed.
A mean was rejected, since one lucky seed would hide two starved ones. The flood takes three times as long to test, and a single slow seed no longer fails it. The product is unchanged.

After the work on speed, one of 48 seeds was under the limit, and the median was 103 MB/s. The expected failure `a_random_flood_is_never_slow_while_the_cache_warms` now runs that seed, which is 8.

Later fixes shifted the schedules again, and seed 8 passed with nothing mended. One of 86 seeds was under the limit, and the expected failure now runs that one, which is 82.
