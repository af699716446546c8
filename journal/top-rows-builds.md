# The cost of building a view of top rows

## Problem

Paging was `incremental`, and took 5 ms once its views existed. But each of its four views cost about a hundred scans to build, so the [cost accounts](cache-costs.md) deferred them, and most of the first
14 refreshes scanned.

The cause is in `TruncatedScan`. Nodes have no top-N for each group, so a fragment takes the worst of the best values of n hash buckets as its threshold. That guarantees n rows and returns
about n ln n. Each tablet did so for the whole n. For a page at row 1,000 with its reserve, that is over 20,000 rows for each hub and tablet: the whole table.

## Options

| Option | Verdict |
|---|---|
| A first round trip for a histogram, or thresholds from the first tablet | The least rows, but a build would become a sequence of plans. Not built |
| A smaller reserve | Saves a factor of two at most, and the rows that arrive after a dashboard's "now" need it |
| **Fewer buckets in the first build** | One number changes |

The cutoffs already tell when a state has too few rows, so the guarantee is needed only for the build after that. The first build takes the fewest buckets with which a fragment falls short of its share once in
10,000 series. By that formula, eight fragments need about 13 buckets instead of 66 for 50 rows, and about 100 instead of 2,024 for 1,000 rows. A table that is distributed by the series' key has each
series in one tablet, and pays for one more build.

A list with an upper time bound has a reserve of 1,024 rows anyway, so all its limits up to 1,000 now share one view. An answer reads only as deep as its own limit.

## Results

With the [set-up of the other panels](panel-rewrites.md#results), CPU time of refreshes 6 to 14 in ms:

| Panel | Before this change | After |
|---|---|---|
| The 50 oldest open shipments of a hub, with their total | 197 | 9 |
| A random one of 20 pages of a hub's scans | 154 | 231 |

**The second is not solved.** Its one view is still being paid for or built during those refreshes. Later, 25 of 25 refreshes took 4 to 24 ms, where 2 of 45 had taken over 400 ms before. The builds themselves were
not timed. The next step is the first option, or a cheaper merge in `ViewBuilder`, which hashes and sorts rows that are already beyond their series' cutoff.
