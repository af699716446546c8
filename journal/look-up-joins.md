# Look-up joins

## Problem

A join of a few rows with a large table scanned or shuffled the whole table. The newest 50 scans of a hub shuffled 2.9 million shipments to meet 942 events, which
were estimated at 1.2 million: without column statistics, every filter's selectivity is a guess. In `benchmark production --scenario selective` at scale 0.2,
`portal_join` and the scans by tracking number filled the medium and large queues, and 9,933 of 12,042 queries failed.

## Options

| Option | Verdict |
|---|---|
| Choose by the estimate | The small input of `portal_join` is estimated at 15% of its table. |
| A runtime filter inside the physical plan | Nodes cannot receive a filter after a fragment has started, and partitions, buckets and the query's class are chosen before that. |
| **Run the input first, and plan again** | Chosen (`LookUpPlanner`). The rows become `Values`, and the keys an `IN` list, so pruning, classification, the result cache and restarts need no new case. |

Only the last one was built. An input is tried if it may be small, can be abandoned early, and its keys would give seeks or avoid a shuffle (`LookUpSelector`). A wrong guess costs at most one
scan of that input. `LookUpHistory` then skips 0, 4, 16 and 64 runs, so one large customer does not slow the others. Joins that the cache maintains as a broadcast stay as they are, and a keyed view comes first.

- **Outer and anti joins cannot broadcast their small input,** so the restricted rows come to the coordinator. If they exceed `query_max_gather_bytes`, the original plan runs.
- **The small input was then the cost.** `WHERE customer_id = ?` scans all shipments, and the cache maintains no plain selection. An input that usually has under 1,000 rows is therefore read as its top 1,000, and again in full
  if it fills them. With 40 such joins a second on 0.5 million shipments, the nodes used 3.4 cores before this; with 160 a second on 1.75 million, they used 4.1 after it.
- **Top rows before the join** need no unique key. The first 1.5 N + 10 rows of the input with the sort keys are joined, and the result counts if it still has N rows, or if the input had no more (`TopRowsSource`).
- **A list for each tablet** (`TabletKeyLists`). A node seeks to every key of a list in every tablet of a scan, and treats more than 1,024 keys as a range. Each tablet now gets the keys of its bucket that pass its
  [filter](key-filters.md), in parts of 1,024. I had expected the result cache to help with these scans. It built an entry for each recurring list, and their refreshes appear to have been 6% of the coordinators' samples, so cheap seeks bypass it.

The gains of the last two were not timed alone.

## Results

The machine was shared, with a load average of 30 to 50 on 32 cores. Each row is one run; cells are p50 / p99 in ms.

| Build | Scale, queries a second | By id | Summary | List | Join |
|---|---|---|---|---|---|
| Before | 0.2, 600, all six statements | Over half failed | Likewise | Likewise | Likewise |
| Look-up joins and key filters | 0.1, 200, without tracking numbers | 11 / 82 | 9 / 83 | 10 / 175 | 52 / 210 |
| The small input as top rows | 0.35, 800, without tracking numbers | 9 / 86 | 7 / 72 | 35 / 542 | 55 / 603 |
| With keyed views and lists for each tablet | The same | 1,864; 45% of all queries failed | 1,850 | Over half failed | Over half failed |
| With the index too | 0.1, 300, all six | 15 / 93 | 14 / 99 | 14 / 116 | 16 / 154 |
| The same | 0.35, 1,050, all six | 5 / 79 | 4 / 82 | 4 / 81 | 5 / 76 |

The last row is 35% of G24 on 12 cores: a p99 of 76 ms beside 11,550 changed rows a second, with 5.8 cores on the coordinators (1.3 of them JIT) and 1.2 on the nodes. There, a keyed view can serve the join.
No answer was wrong. **G24 was not run at full size,** and the cause of the fourth row is not established. In it, the list and the join missed the cache and filled the medium queue with scans of all shipments, while 66 threads waited for
the 12 cores. The join then builds both a keyed view and the top rows of its small input, which may be more than those cores can do beside the scans.

In the third row, 43% of the coordinators' samples were background sweeps of the cache, mostly compactions of the entries with a row for each shipment, and a quarter were `DictionaryEncoder.sortValues`. Planning took 3%.
That sort of distinct strings now uses the radix sort of queries (`BatchSorter`), which also continues past a common prefix. By itself, 2 million tracking numbers took 1.5 to 2.1 s instead of 4.2 to 5.1 s.

## Checks

`LookUpJoinTest` compares 1,100 generated joins with an evaluation in one process, and `LookUpJoinQueryTest` compares SQL on a cluster for each key model and six pairs of key types. These injected defects each failed a test:
restricting the preserved input of an outer join, ignoring a NULL key of `<=>`, moving keys below a `LIMIT` or through a narrowing cast, accepting too few top rows, accepting a truncated small input, and repeating a key in two parts of a list.

## Not built

- **Windows on the nodes.** Nodes have none. `ROW_NUMBER() = 1` as one `MAX_BY` for each column can mix the columns of tied rows, and the form with `MAX_BY` took only half the CPU time (7.0 against 13.9 s). Keyed views serve the recurring ones.
- **Colocated joins.** Placement does not honor `colocate_with`, so equal buckets share a node only by chance, and rarely in a large cluster.
- Scans below an `Exchange` count in `yardmaster_query_scan_rows_total` with their tablets' stored rows, because their statistics reach only the consuming nodes.
