# Joins with large dimensions that change

## Problem

A join with a table of more than 20,000 rows was shuffled or broadcast at every refresh: 0.3 to 1.2 s of CPU for "scans by customer segment" and
"top customers by revenue". Aggregating the facts by join key first is not enough. A hand-written version of that still took 181 ms, because each
refresh merged and joined every customer.

## Options

| Option | Verdict |
|---|---|
| Raise the limit for eager aggregation | Costs the whole dimension at each refresh, and makes one-off queries gather it |
| One view of the joined rows, with the dimension as a look-up table | A changed customer needs that customer's facts, which is a scan. Not built |
| Keep the last answer, and apply the differences of both inputs | A mutable state for each filter value and window length, which also retains old runs. Queries at different versions would undo each other's work. Not built |
| **Keep the join of each pair of runs** | No versions and no new kind of entry |

## Design

A state is a sum of immutable runs, and a join distributes over sums. So the facts get ordinary views by join key, the dimension gets a view of its
rows, and `JoinLookup` joins them run by run. The result of a pair is again a run, by the dimension's attributes instead of the join key. It keeps every
key that the query filters by, such as the pane and the hub, so the existing readers apply any literals to it. `DerivedData` keeps these runs by the identity of their inputs.

- A refresh joins only new runs, which are small, by searching the larger run for their keys.
- A left join is the facts with NULL attributes, plus each match, minus each match with NULL attributes. That needs unique keys in the dimension.
- Counts and sums are linear, and so are [floating-point sums](exact-float-sums.md) as digits. Distinct values and percentiles are groups. `MIN` and `MAX` are not, and still scan.
- A query first tries the plan with `ViewJoin`, which never scans. On a miss it runs the plan that it had before, so a query that does not recur loses nothing.

Two steps followed from the first measurement:

- **Top customers still merged every customer,** 20 ms for 59,000 names. `GroupTotals` keeps the sums of the largest runs with a hash table of their groups. What remains for each
  group is a copy and the comparison of the top-N.
- **Each region had its own view,** because the filtered rows of `hubs` were a constant in it. Six regions needed twelve slow refreshes. `JoinFilters` moves that filter above the join,
  where it becomes a key. In return, any change of the small table builds the view again.

## Results

CPU time of a refresh in ms, with 100,000 customers and the [set-up of the other panels](panel-rewrites.md#results), on a shared machine:

| Panel | Before | Pairs of runs | With totals and one view for all regions |
|---|---|---|---|
| Scans by segment | 486 | 42 | 39 |
| Top customers of a region | 256 | 447, while its six views were still being built | 51 |

Once built, the top customers took about 20 ms of elapsed time with pairs of runs, and 13 with the totals, on a busier machine.

With a dimension of 2 million rows, of which 100 were updated before each refresh, the answers equalled the uncached ones. The CPU time here includes the loads that ran meanwhile:

| Panel | Uncached CPU | The run that builds, CPU | Refresh, CPU | Refresh, elapsed |
|---|---|---|---|---|
| 5 segments, left join | 1,258 | 3,075 | 90 | 31 |
| Top 10 of 528,000 names | 3,824 | 5,261 | 150 | 65 |

So **top groups are not yet independent of the number of groups:** copying and ranking them takes about 60 ns each. Keeping the totals in rank order would remove that. The 31 ms were not profiled; they
include the nodes' reads of the replaced rows.

## Tests

`DimensionJoinTest` compares 13 shapes with a recomputation while both tables and the literals change, with NULL, duplicate and changing join keys. The generated
comparison on a cluster joins each key model with a UNIQUE and an AGGREGATE dimension under updates, deletes and DDL, and `CacheDefectTest` shows that it finds a dropped change of a
dimension. Three defects were injected into the join itself. Ignoring a dimension row's count failed 2 tests, omitting the
retractions of small runs in a left join 6, and sharing totals between filter values 1.

## Limits

- The query that first meets a compacted base joins it again, in time proportional to its rows, while others [go on with its parts](bi-costs.md). They still wait after a compaction of the dimension.
- The facts' view has a row for each join key and pane. With millions of keys that is nearly a row for each fact, and its build must fit the memory for merges.
- One large dimension for each aggregate, and no measure of its columns.
- `GroupTotals` would also serve top groups without a join, but only joins have access to `DerivedData` so far.
