# Keyed views

## Problem

A view covered one scan and one aggregate. Nine of 32 realistic panels need state for each shipment: joins of two changing tables, anti joins, the latest
status and distinct keys. They took 55% of the CPU of all panels, 0.9 to 12.3 s for each refresh on 15 million events. Large joins were only twice as costly as
DuckDB's, so better plans could not remove that.

## One mechanism

If all joins, windows and groups of a subplan include one key, a load changes its rows only for the loaded keys. `KeyedState` evaluates the subplan for those keys
before and after, and advances ordinary *outer views* by the difference. Panes, top rows and filter literals therefore work as for a table.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where are a key's other rows? | In memory, in an `Arrangement` for each partition and key, with the union of the columns that views read | Seeks cost 0.2 to 0.8 ms a key, or 8 to 33 cores at 40,000 changed rows a second. The key index has one version, one coordinator and only the primary key. |
| In which structure? | Immutable bit-packed runs, ordered by the key's hash, with an array index for each hash prefix | A `SortedRun` entry is built in a hash table of ten times its size, which had already failed at 6 million rows. A mutable table of 8-byte slots needs about 500 MB for 12 million rows (estimated), and version chains. |
| Which keys have changed? | Those with a changed 62-bit hash | Comparing keys. A superset of whole keys is as correct, and a join of INT with BIGINT needs no conversion. |
| Which versions? | The state keeps the arrangements that it was computed from. A query at an older image reverts a copy. | A virtual partition whose version is the sum of its inputs'. It would reuse `CacheEntry`, but needs invented metadata, and a sum does not name the versions to revert to. |
| A tie for the latest row? | The other columns decide | The engine keeps the first row that it meets. That depends on the runs, so a later evaluation would remove a row that was never added. |
| Outer views | Built in one pass over the arrangements | A distributed build would shuffle both tables again for each pane. |

None of the rejected options was built.

### Literals stay outside

`KeyedRelation` moves filters above the plan, so that all literals share it.

| Filter | Becomes |
|---|---|
| Any, below an inner join or on the left of another | A filter of the outer view |
| `t >= X` below the latest row by `t` | The latest row of all, if its `t >= X` |
| `hub = 7` below the latest row | The latest row for each key and hub |
| `NOT EXISTS (... t >= X)`; distinct keys since X | `ifnull(max(t), minimum) < X`; `max(t) >= X` |
| `t <= now` below those | Each query deletes the later rows from a copy of the state. Segments know their maxima, so it finds them at once. |

For the last, validity intervals were the alternative: each row with the time of its successor. They need a range in two dimensions, and a view for each 15 minutes.

### Two additions

- **Linear sources.** If each result row stems from one row of a source, its changed rows are joined alone. A new event then reads one shipment and no other event.
  An upsert that changes none of a view's columns cancels before that. The gain by itself is not measured.
- **Indexes.** An arrangement by another column finds the keys that refer to a changed dimension row. It also serves a filter whose outer view is too large, such as one
  of 50,000 customers: the query evaluates that customer's keys. With over 2,000 references for each dimension row there is no index, and a change builds the outer views again.

## Results

**The machine was shared,** with one to two runnable threads for each core. Each figure is from one run.

Panels on 15 million events and 2.9 million shipments, beside 13 small loads a second; the median CPU of a refresh in ms. "Before" had three coordinators, and "after" one, with 4 GiB.
A keyed view calls no node, so the nodes' part is that of the loads during the refresh. All answers equalled a scan, and the seven views took 267 MB.

| Panel | Before | After: coordinator + nodes | Latency | CPU of the first five refreshes, in s |
|---|---|---|---|---|
| Events join shipments | 3,250 | 29 + 26 | 12 | 25 |
| The same, top 50, with changing customers | 1,055 | 24 + 27 | 14 | 27 |
| Latest status by `ROW_NUMBER`; by `MAX_BY` | 12,310; 4,328 | 21 + 22; 17 + 15 | 7; 8 | 22; 8 |
| `NOT EXISTS` in the last 2 hours | 922 | 20 + 19 | 13 | 6 |
| Never picked up, for one hub (by the index) | 985 | 57 + 22 | 50 | 10 |
| Distinct shipments, with both bounds | 2,834 | 15 + 18 | 7 | 5 |

The production benchmark's `bi` scenario at scale 0.25 (8.75 million rows, 11,000 changed rows and 70 queries a second, 12 cores) verified 4,328 answers without a violation.
The seven keyed panels had a p50 of 19 to 80 ms and a p99 of 68 to 522 ms; all panels together had 19 and 272 ms.

With one coordinator, 14 million rows and the full 40,000 changed rows a second, advancing all seven views took 349 of its 3,052 CPU samples. The three that read only events had a p50 of about 200 ms.
The four that read `shipments` had 1.4 to 2.6 s, like the ordinary panels on that table: substring searches saturated the 12 cores, and reading the replaced rows took 0.3 s each time.
**The full size on 32 cores is not measured here.**

## What went wrong

- **The cold start collapsed** at 40,000 rows and 100 queries a second on 12 cores, and 45% of the queries failed. Misses scanned beside the builds until they had cost as much, which
  slowed the builds. Then each query that had waited reverted the shared arrangement to its own version (549 of 3,348 samples). Now a costly miss waits for the build, and the waiting queries advance
  one private copy in their order. The next run had no failed panel, but also 30% fewer rows and 40% fewer queries, so the gain by itself is unknown.
- **Sorting dominated the builds of top rows** (381 of 765 samples), because the builder sorted every row before it dropped it. `SeriesCutoffs` now drops a row by one comparison; its gain was not measured by itself.
- A wrong guess: that evaluating all rows of a changed key twice would be the main cost. It is a tenth of the coordinator's.

## Tests

`CacheDifferentialTest` compares generated keyed panels with scans, on all key models, with NULL and changing keys, DDL and faults; 73 to 80% of its samples come from keyed views.
`CacheDefectTest` shows that it finds lost and repeated deltas. Five defects were also put into the code, one at a time:

| Defect | Found by |
|---|---|
| Upper bounds are ignored; `<` and `<=` are exchanged in an anti join; a dimension's change is ignored | `CacheDifferentialTest` |
| No order among ties | `KeyedViewTest`. A comparison with a scan cannot have ties that show. |
| The right input of a left join counts as linear | `KeyedViewTest`. The generated panels missed it, because nearly every key had a match, so the grammar got a left join with a selective condition, which finds it. |

## Not done

- Every coordinator scans and keeps its own arrangements. Their verification came with the [independent test](keyed-test.md).
- Arrangements are all or nothing, and the first views keep the memory. Tables that do not fit need partial state with seeks for the other keys.
- A miss's cost is estimated, as the lower of 200 ns a row and eight times its elapsed time, because shuffles report no CPU time.
- A state keeps the runs that a merge has replaced until its next advance, at most 2 s later, and that memory is not counted.
- A list whose first rows keep leaving, such as the oldest shipments without a scan, is [refilled in the background](bi-costs.md) by a whole pass over the arrangements. Its depleted series alone would be cheaper.
- Percentiles above a keyed view, `NOT IN`, full joins, other window functions, and a sliding range below a count for each key are scanned.
