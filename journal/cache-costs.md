# The cache's own costs

## Problem

The cache assumed that an entry is worth its memory if it is used, and knew no other cost.

- Paging cost 50 times a scan. Each OFFSET was another view for all hubs, whose build took 20 s of CPU while the query waited to avoid a scan of 0.2 s.
- One `SELECT MAX(shipment_id)`, run twice, made the nodes read every upserted key for 16 minutes: 4.7 cores at 20,000 rows a second.
- From about 40,000 upserted rows a second, every build met a gap before it answered, and queries waited for two builds before they scanned.

## An account for each entry

`CostAccount` compares measured times: the query's own scan (`ScanRate`), the build's steps and merges (`BuildMeter`), each advance, and the nodes' reads of replaced rows.

| Question | Choice | Rejected, and why |
|---|---|---|
| What will a first build cost? | Run its first step, one tablet, and project. Stop if the rest exceeds the credit. | An estimate from the plan needs the number of groups, which nobody knows. Another partition's cost does not scale: a small one is mostly cold code. |
| When is it built? | When its misses have cost a quarter of it, less 0.5 s | Waiting for the full cost is the better worst case (2 times the optimum, not 5), but a portal view costs 17 scans, and dashboards recur for hours. |
| Does a miss wait? | Only once the scans beside the build have cost as much as the build. It does wait for a first build, until that is stopped. | Always scanning beside a first build doubles the work after a restart; see [cache misses](cache-misses.md). For that reason a build is never stopped without a measured scan to compare it with. |
| Who pays for a read? | The partition's entries, in proportion to their credit | Equal shares drop rarely used entries, although the read goes on for the others. |
| After a loss | Misses count a quarter as much, down to a 64th, and none waits for the next build | A backoff by time ignores how much the entry is needed. |

`CostAccountTest` runs an hour of each regime on a virtual clock. Where maintenance costs ten times the scans, or every entry meets a gap, a panel that runs each second costs
under 1.15 times its scans; with a build of 100 scans, under 1.6.

**Elapsed time is not CPU time.** The nodes report only that. The first version charged up to 2 ms for each key, and on a machine with four runnable threads
for each core it dropped the entry of a 20,000-row table in `CachedWritesTest`. Each charge is now bounded by a count of rows as well.

**Times inside expressions.** The first version never maintained a `perLiteral` plan. But only the value shows that a literal is a time, and `SUM(bytes > 1073741824)` has one
from 2004. So such a plan gets a view once its literal has stayed the same for a minute (`ConstantTimes`).

Limits above 100 are rounded to 400, 1,600, 6,400 or 10,000, so 20 pages of 50 rows use four views instead of 20.

## Results

Panels on 5 million events and 1 million shipments, with 3 coordinators and 4 nodes on 6 cores. **The machine was shared,** with 1.5 to 8 runnable threads for each
core, so only CPU times and counts can be compared. Each figure is from one run.

| CPU in ms | Before | After |
|---|---|---|
| Paging: the costliest of 9 refreshes; the median | 10,182; 83 | 201; 144 |
| Substring search: the first 5 refreshes | 7,862 | 3,001 |
| `CASE` with `NOW()`, five refreshes a second: the median of each of two panels | 13, 15 | 165, 59 |

The last row is the price: refreshes within one second had shared a view, which a real dashboard's do not. The other panels' medians were as before, within the noise.

### Past the rate that maintenance can follow

Four kinds of panels, 6 a second, beside 80,000 upserted rows a second; p50 / p99 in ms.

| Build | Panels |
|---|---|
| Without the cache | 131 / 244; 286 / 1,174 |
| With the accounts | 13,009 / 29,442 |
| Queries also scan while their entry lags by over 1 s | 2,183 / 28,158 |

**So panels do not yet degrade to scans.** The accounts drop such entries too slowly, since a build on busy nodes earns a credit of many seconds, and a late answer counted as a saving. The
remaining tail is probably the queries that wait for a rebuild after a gap, which has no time limit. The next step is to give that wait the same limit as an advance, but not for first builds,
which a [restart](cache-misses.md#all-coordinators-restart) needs shared. Once the queries had stopped and the entries were dropped, 20,000 upserts a second caused no read.

## Deltas under wide loads

- At level 4 a subscription names its columns, and pushes, fetches and logs omit the others. A list of the omitted ids travels with the rows, because a column that a write
  lacks otherwise means "default" or "unchanged". `ColumnRows` throws if such a column is read, so a mistake is a gap and not a wrong answer.
- The writer keeps all columns for 3 s. An entry that subscribes to another column gets the loads in flight from it, by the existing fetch.
- The limit on unread keys is gone: `KeySeekPlan` reads any number in one pass. **Removing it alone did not end the gaps** (1,054 in 20 s, against 991). A read of several seconds of
  keys did not fit the memory, and neither did the next one after each rebuild. Reads are now split to fit a quarter of the budget.
- Prefetching stops once its seeks since the last query have cost one pass, and then reads every 5 s.

Panels that use 10 of 13 columns were pushed 63 MB in 15 s, against 68 with all columns. The gain on wide rows is not measured: the one run of production traffic was on the overloaded
machine, where most loads failed. It verified 34,923 answers without a violation.

## Not done

- The time of computing an answer is not charged. Three panels' hits cost about as much as their scans, but none clearly more, and the scan's time on the coordinator is not measured either.
- Skipping keys above a tablet's maximum: ascending keys already share one range seek.
- At level 3, only the coordinator that reads the replaced rows learns their cost, and all columns are pushed.

## For the key index and keyed views

The [key index](key-index.md) has since been built, and the wait for a rebuild has a limit.

- Above one key for each 1,024 stored rows, a read is a whole pass, so its cost follows the number of reads and not of keys. At 535,000 rows a second nothing but an index in memory keeps panels fresh.
- A table with a sequence column reads before and after images, and starts a new group whenever a key repeats. With hot keys that is two reads for each version, and a gap beyond 32.
- `KeySeekPlan` boxes and sorts every key on the coordinator, also when it then plans one pass.
- The index belongs behind `NodeReader.readKeys`. Its columns are `Subscriptions.findNeededColumns`, and a read that it answers should report the time it took as `readNanos`.
- A keyed view needs one `CostAccount` for several partitions. Its saving must include the coordinator's time and shuffles, which `ScanHistory` does not measure.
