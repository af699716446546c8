# The scans that remain: ranges, cores and panel shapes

Timings are from `ScanBenchmarkTest` (tagged `long`): one coordinator, one node and 180 partitions. Each figure is the range of three alternating rounds'
medians, in ms. Unless stated, they are from 565145a on a 32-core VM that also ran the simulator at the lowest priority.

## Pruning by minimum and maximum

Grafana filters on the time column alone. If the table is partitioned by a separate date column, a 15-minute window names all 180 partitions.
[Panes](views.md) already answer most refreshes without a scan, but each new pane scans the whole table twice and adds 180 entries, 179 of them empty.

| Option | For | Against |
|---|---|---|
| Bounds in each `Commit` record (not built) | They work for the first query, and after a restart | 300 columns take about 5 KB a partition, and enlarge each record. Adopted and older partitions need a scan anyway. The loaded values do not bound a `SUM` column |
| **Bounds as cache entries** | No format changes, only filtered columns cost anything, and deltas hold the values that nodes store | One scan for each column, and again after an idle hour or once every coordinator has lost its cache |

A range is an ordinary view with one row, so it needed no code for building, copying, eviction or gaps. Its one difference is that it ignores removed
rows. An exact minimum under updates needs a reserve of rows, five passes for both ends and the count, and a new scan whenever the reserve runs out.
The price is that one stray time keeps its partition in the windows up to that time, even after it is deleted.

Counts for a window that slides by 30 s, on fake nodes with 180 partitions of 2 tablets:

| | Without ranges | With ranges |
|---|---|---|
| Tablets scanned by the first two refreshes | 1,080 | 724 |
| Tablets scanned in the rest of the hour | 2,160 | 12 |
| Entries after the hour | 900, 8.6 MB | 185, 0.8 MB |

The gain in time, against the same window on `epoch + 0`, which has panes and no ranges:

| | 360,000 rows | 36 million rows |
|---|---|---|
| A refresh in a new pane, without / with ranges | 21-33 / 5.8-8.0 | 571-606 / 8.2-9.9 |
| Any other refresh | 0.6-1.5 / 0.5-0.9 | 0.5-0.7 / 0.6-1.0 |

All panels that filter on a column share its ranges. A partition wholly inside the window loses the filter, and then shares the entry of the unfiltered panel.

**A hit gains nothing,** although a gain was expected. It still looks up 180 ranges instead of 360 panes, after planning has listed 180 partitions. An index of the ranges for each table
would remove that, and was not built. Equalities on integers get no range, because every panel has one, such as a hub, that prunes nothing. Look-ups
and previews use ranges but never build them, since the build would read far more than they do.

## Several cores of a node

A node runs a fragment on one thread, and reports neither its cores nor its running fragments. So the coordinator splits a node's tablets into fragments of at least
500,000 rows, while it has fewer than `query_scan_parallelism` large ones open there. They count until their stage closes, so that 600 slow readers cannot hold
four of a node's 1,024 slots each. After a memory error the stage starts again without splitting. Each coordinator counts alone.

| 1 / 4 fragments | 36 million rows | 18 million rows at ec6361f2, on a saturated 8-core VM |
|---|---|---|
| 40 groups | 623-690 / 202-223 | 316-326 / 141-167 |
| 50,000 groups | 1,154-1,431 / 392-412 | 460-468 / 183-252 |
| 300,000 groups | 1,975-2,356 / **2,452-2,747** | 804-887 / 342-822 |
| Top 10 rows | 594-744 / 174-199 | 267-280 / 121-202 |

The first version lost on many groups, on the 8-core VM too (837-1,022 / 1,230-1,320). Four copies of the groups exceed `query_max_gather_bytes`, at which a query starts
again as a shuffle. That limit now counts one copy for each node.

Scans of 360,000 rows are not split. They still took up to twice as long on the cluster with the higher setting, whose JVMs had run 16,000 fewer queries. With an
equal warm-up and 180,000 rows, the ranges of all four queries overlap. The benchmark's 300 nodes mostly hold one tablet of a partition, so its figures should gain little.

## Panel shapes

`PanelShapeTest` refreshes 35 panels in the style of Grafana, Superset and their users, and checks that `EXPLAIN` says `incremental` exactly if the
refresh needs no scan. These shapes were scanned each time:

| Shape | Now |
|---|---|
| `TIMESTAMPDIFF(MINUTE, t, NOW()) < 15`, `DATEDIFF(NOW(), t) <= 7`, `UNIX_TIMESTAMP() - epoch < 900` | Rewritten to a range of the column, which also prunes |
| A row's age as an output of a top-N; `SELECT NOW() AS time ... GROUP BY 1` | Computed above the cached operator |
| Percentiles of integers and decimals | Nodes count the rows of each value, and that count is maintained |
| `SUM(t > NOW() - INTERVAL 1 HOUR)`, or an age inside a group or an aggregate | Still scanned, and `EXPLAIN` says `perLiteral` |

The conditional sum could be a union of two windows and the NULL rows. That was not built: it has no filter to prune by, so every partition would be scanned twice
for each pane, with queries waiting. Dashboards send the time as a plain literal, so `EXPLAIN` judges by the value, and says `perLiteral` of a fixed time too.

| Rows sent to the coordinator / values counted on nodes | 36,000 rows | 3.6 million rows |
|---|---|---|
| `percentile` of 997 distinct values | 19-26 / 7-12 | 1,340-1,613 / 74-108 |
| The same with the cache | 17-22 / 6-10 | 1,309-1,492 / 5-11 |
| `percentile_approx` of values that are all distinct | 15-20 / 30-33 | 410-473 / **2,286-2,388** |

The last row is the worst case, since a digest needs no sort. So `percentile_approx` keeps its digest for `BIGINT` and `DECIMAL` columns. For an `INT` column of
distinct values the loss remains.
