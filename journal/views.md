# Views: what a cache entry holds, and how it follows changes

## Problem

A cached result was valid for one version, so every load made every panel scan its partition again: 12 s at 12 million
rows. An entry must instead advance by the changed rows, serve literals that it has not seen, and be small. One plan by
hub and customer has 16 million groups over the benchmark's tables, which is 630 MB in the batch encoding, and a
coordinator has about 700 MB for all entries. [The result cache](cache-entries.md) decides which entries exist; this file
is about their contents.

## Design

A view is `SELECT keys, measures ... GROUP BY keys` over one partition. A conjunct with a literal is *pulled up*: its
operand becomes a key, and the literal is applied when the entry is read. A state is an immutable list of sorted runs,
a base and signed changes. Every shape reduces to that one structure:

| Shape | View |
|---|---|
| COUNT, SUM, AVG, and extrema of a DUPLICATE table | Measures, with a row count and a count of each nullable argument |
| COUNT DISTINCT | The argument is a key |
| Extrema of other tables, top rows | The row's columns are keys, and each group keeps only its first rows |
| Range of a number | The operand is the last key, and prefix sums add up a range |
| Time window | A view for each 15-minute pane at an edge, and one for the whole panes |
| HAVING, top groups | All groups; the operators above them run on the coordinator |
| Join with a small table or a top-N | Facts by join key. Where that rewrite does not apply, the other input is a constant of the view |

## Measurements

`ViewBenchmarkTest`: 12 million rows in one day, 100 hubs and 2,000 customers with Zipf's law, 8 statuses, a count and two
sums, then 3,000 loads of 70 rows. Times are thread CPU time of one run on an 8-core VM with a load average of 21. Three
earlier runs mostly differed by less than a factor of 2; times under 20 µs by up to 10, presumably before compilation.
The filters name the busiest hub.

| Panel | Groups | Bytes a group | Derive the key, µs | Advance, µs a row | Answer, µs: one run, after the loads | Seven days with the final operator, µs |
|---|---|---|---|---|---|---|
| Totals | 1 | 2,736 | 4 | 0.1 | 2, 2 | 17 |
| Statuses of a hub | 800 | 18.3 | 6 | 1.8 | 1, 2 | 15 |
| Hubs of a customer | 196,982 | 7.8 | 8 | 3.4 | 23, 63 | 139 |
| Top customers of a hub | the same entry | | 5 | 3.0 | 65, 302 | 665 |
| Distinct customers by hub | the same entry | | 6 | 2.6 | | **10,040** |
| 15 minutes by hub | 44,713 | 7.5 | 18 | 0.6 | 98, 242 | |
| 15 minutes of a hub by status | 88,934 | 7.4 | 14 | 0.6 | 10, 20 | |
| Range of 70,000 weights by status | 560,000 | 7.8 | 8 | 3.1 | 16, 38 | 111 |
| Oldest of a status by hub | 52,000 | 3.2 | 10 | 4.0 | 68, 115 | 421 |
| Latest 10 rows of a hub | 8,400 | 9.1 | 6 | 5.1 | 6, 12 | 39 |

The goal was tens of microseconds an answer. Answers of up to 10 rows reach it, those of 100 rows take up to 240 µs, and
top groups and distinct counts miss it: their cost follows the groups that they rank or count, not the rows that they
return. Advancing is 10 to 60 times slower than the engine's update of a hash table in place (0.03 to 0.23 µs a row). That
pays for immutable states at a tenth of the memory, and is 0.3% of a core for one entry of the hottest table.
[Later changes](panel-path.md) made answers two to five times faster.

The reported bytes were checked against the heap that 40 MB of copies retained. They were within 3% from 75 KB to 1.5 MB.
Each definition took 1.2 KB more than assumed, which is corrected. The 4.4 MB entry took 5.8 MB, probably because G1
rounds large arrays up to whole regions; that is not accounted for.

## Options

### Layout

| Option | Bytes a group | Verdict |
|---|---|---|
| The engine's hash table | 110, with four sums | Fastest to advance, but mutable, and a filter reads every group |
| The batch encoding | 40, with four sums | 3.1 ms to decode and filter 200,000 groups |
| **Sorted runs: dictionary ranks, bit-packed in blocks of 64** | 7.8, with three measures | Searched in place. Sorted leading keys take almost no bits, and a busy group widens only its own block |

Keys and measures have a canonical order, so panels that filter by different keys share an entry. Each run sorts by the
key with the fewest values first, and a filter on a later key skips through the earlier ones. That is why one customer
costs 23 µs, for 100 seeks. In return four of the benchmark's panels need one entry and one scan instead of two. Plans with
different measures do not share, and neither do `SUM(x)` and `AVG(x)` of an integer.

### Merging runs

A run is merged with the later ones once it has at most *ratio* times their rows. At 174,000 groups, with all merges
inside the advance:

| Ratio | 2 | 4 | **8** | 16 |
|---|---|---|---|---|
| µs a changed row | 1.8 | 3.2 | 3.5 | 6.1 |
| Hubs of a customer, µs | 58 | 56 | 34 | 37 |
| Top customers, µs | 265 | 231 | 176 | 179 |

The first version did every merge inside the advance, on the guess that amortized cost was what mattered. The longest
advance then took 42 to 63 ms at 197,000 groups and 230 ms at 560,000, on a query's thread, with a hash table that no budget
knew about. Now an advance rewrites only runs of up to 8,192 rows, and took at most 4.8 ms. The cache's sweep merges larger
ones in reserved memory, and substitutes the result in whichever version is newest by then. The table above leaves that
work out; it was 1 to 5 µs a row.

### One entry for all filter values, or one for each

Both are built: a plan has candidates from general to specific, and the cache takes the first that is worth its memory.
300 panels with Zipf filter values, over 2 million rows:

| Filter | Entries | Scans | Bytes | µs a changed row, all entries |
|---|---|---|---|---|
| Either | **One for all values** | 1 | 1,091,000 | 3.1, 5.7 |
| `hub = ?` by customer | One for each | 76 | 1,174,000 | 6.4 |
| `customer = ?` by hub | One for each | 164 | 600,000 | 8.8 |

Entries for each value lose unless few values are ever requested or the general entry does not fit, so they are the
fallback. A conjunct that prunes buckets or seeks a key prefix is never pulled up, because its scans are already cheap.

### Extrema and top rows under retraction

| Option | Verdict |
|---|---|
| Keep the extremum, and scan when it is retracted | "Oldest open shipment" would scan at nearly every load. Not built |
| Make the value a key | Never scans, but status x hub x second is about as large as the partition. Not built |
| One threshold for all groups | Wrong size for any group whose values lie elsewhere. Not built |
| **The first rows of each group, up to a cutoff** | 64 values a group, 3.2 bytes each |

Nodes have no top-N for each group. `TruncatedScan` gets one from two aggregates over hash buckets and a join, in a single
fragment that reads its tablets twice. When retractions use up a group, the next scan keeps four times as many rows, up to
131,072 in the entry. Retracting the 25 oldest rows 100 times causes at most 5 scans. **An entry with more than 2,048 groups
cannot grow**, and scans after about 64 retractions at the head of one group.

The cutoff is a measure that adds up like a count. So changes need no filtering, and replies, runs, panes and the values
of an IN list all merge by the same addition.

### Sliding windows

| Option | Verdict |
|---|---|
| Round the literals | Wrong answers |
| Pull up the time like any range | 86,400 seconds x 800 groups a day. Not built |
| An entry of recent rows that drops old ones | Never scans, but its contents depend on the queries that it has seen, so peers could not share or verify it by fingerprint. Not built |
| **Fixed panes, each an ordinary view** | No new kind of state. An hour of a 15-minute window takes 6 scans instead of one a refresh |

The cost is one scan for each plan and partition every 15 minutes, which panels wait for, and all tables cross a boundary
together. The next pane is now [built in advance](cache-misses.md). A range of the first sort key of top rows,
as in a log panel, needs no panes: it is applied to the kept rows.

### Distinct counts

Seven days have 1.4 million pairs of hub and customer.

| Option | ms |
|---|---|
| Return the pairs, and let the final aggregate hash them | 89 |
| Hash only each run's dictionary, and add row counts in an array | 17 |
| **Also unpack by block, and skip the counts of a partition with one run** | 10 to 13; 15 if all seven have changes |

A bitmap of values for each group would be far faster on such dense data, but is a second layout. Not built.

## On a small cluster

`--profile end-of-day --nodes 3 --tablets 480 --today-rows 1000000 --queries-per-second 40 --coordinators 1`, one run of 20 s
for each scenario on the same overloaded VM, without a violation. With `--scenario panels`, the hit rate of all ten panels was
1.0 on DUPLICATE and on AGGREGATE tables. Their p99 was 17 to 38 ms on the first, and 217 to 284 ms on the second, for every
panel alike; the cause was not profiled.

With `--scenario large-loads` on the AGGREGATE table, "oldest by hub" had a p99 of 1.9 s, and the other panels at most 155 ms.
That is probably a used-up reserve, whose scan the panel waits for. Scanning while some reserve is left would hide it, and is
not done.

## What is not maintained

- On a DUPLICATE table, a DELETE rebuilds entries with a floating-point sum or an extremum.
- `GROUP_CONCAT`, shuffles, and rows without ORDER BY and LIMIT.
- A literal that varies inside a key or measure, unless it is a time in a comparison.

[Later rules](panel-rewrites.md) closed the other gaps that this list had.

## Tests

`ViewPropertyTest` compares 26 shapes under pairs of 15 filters with the engine's recomputation: 93,600 comparisons in the
long run, without a difference. Ignoring cutoffs in a merge fails 6 shapes of the short run, moving a window's bound by one
unit 21, and dropping changes whose row count is zero 9. Its first run found that background verification took a 128-bit sum
of no values for different from 0, which would have raised a false alert.

`DashboardPanelTest` runs 12 panels, written as Grafana and Superset expand them, against real nodes on each key model.
After a load, each answers new literals without a scan. The tools themselves were not run.
