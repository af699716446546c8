# Large groups, overlapping groups, and who groups

**Problem.** Only loads up to 1 MiB shared a transaction, in groups of 4 MiB, one at a time. The
customer's loads have 0.3 to 5 MB, so each took a version, and a partition merges 6 to 16 versions a
second. Its hottest table took 8 of its 13 loads a second, with a p99 of 20 s. With 50 ms on every
node reply, `TransactionBacklog` also took idle nodes for overloaded ones: a p50 of 450 ms instead of 117.

## Design

| Decision | Reason |
|---|---|
| A load is buffered up to 32 MiB, and a group takes 64 MiB; on smaller heaps a 32nd and a 16th of `max_load_memory`. | These bound memory only. The [rate limiter](version-rate-limiter.md) decides how long a group collects loads. |
| A group is one chunk, whose columns are encoded in parallel. Change listeners get it in parts of 4 MiB. | See the wrong guess below. A larger push would be dropped, and the group would be a rescan. |
| Loads that read stored rows keep groups of 4 MiB, and run alone in their partitions. | A lookup holds all keys in memory, and any commit after it is a conflict. |
| Up to four groups of a partition write at once. The next starts when it is full, or 1/16 s after the previous one. | A replica merges 16 rowsets a second, so more overlap would only add backlog. With fast nodes a group ends sooner, and nothing changes. |
| They commit in order. If one is written again, its successors abort and return to the queue with it. | Concurrent loads are promised no order, but a sender that lost its connection is followed by one with newer rows. It needs no new record, so it works at feature level 3. |
| `TransactionBacklog` counts only the time above 1.5 times the shortest duration of the last 30 to 60 s, and no group above 1 MiB. | Sharing a transaction saves neither round trips nor the work on rows. |
| Loads up to 8 MiB are forwarded. | An owner that runs e6e3eecb writes a load as one item, which must fit a node's frame. |

`Commit.predecessor_txn_id` is not used. It would save one journal round trip for a group that has
caught up with its predecessor, and needs feature level 4.

## Who groups

k coordinators that group a table divide its versions, so each load waits k times as long. Forwarding
costs about 0.9 µs a row, and bounds the table by one coordinator. So a table has one owner, and gets
one more for every three full groups a second: 192 MiB/s of rows with a heap of 8 GiB. Each coordinator
estimates the table's rate as its own times the number of coordinators, so no call is needed. The three
is reasoned, not tuned: it is half of the 6.7 versions a second that 48 buckets get on 15 nodes.

On machines of 8 cores that rate was too high. At a third of the target, the hottest table's only owner sent twice as much as its peers, and the slowest loads spent 5 s in `forward` ([run](many-machines.md#third-run-with-owners-of-cached-queries)).
So an owner also takes a limited rate for each of its cores. With 12 MiB/s, the hottest owner [at half of the target](many-machines.md#fourth-run-the-targets-size) still sent 257 MB/s, about all that its link carried, and its table fell behind in the peak.
The limit is now 6 MiB/s, which changes nothing from 32 cores on.

## Measurements

One table of 48 buckets, 15 default nodes, 3 coordinators of 8 GiB, loads of 5,000 rows (1 MB), and 108
panels a second. **The machine was shared, with a load average of 35 to 220 on its 32 cores.** Each
row is one run, and rows that differ by less than a factor of two decide nothing. No checked answer was wrong.

| Version | Offered rows/s | Loaded rows/s | Load p50 / p99 ms | Note |
|---|---|---|---|---|
| e6e3eecb | 85,000 | 40,000 | 6,613 / 22,499 | Refusals. An earlier run, with 16 buckets on 6 nodes and no panels. |
| Large groups, as chunks of 4 MiB with a round trip each | 535,000 | 282,000 | Backlog | No refusal or gap. 47 loads in a group. |
| With overlapping groups, one owner | 125,000 | All | 992 / 3,902 | Cold JVMs. Highest rowset count 135 after 13 s. |
| The same, each coordinator groups | 125,000 | All | 803 / 4,571 | 188 rowsets; rate limiter 39 ms instead of 6 |
| With overlapping groups, one owner | 535,000 | 145,000 | Backlog | A write of 4 MiB took 439 ms. Panel p99 1.0 s. |
| The same, each coordinator groups | 535,000 | 288,000 | Backlog | 142 ms. 85 gaps, and a panel p99 of 29 s. |
| With the write window, the byte parser and one chunk; 11 nodes, 81 panels a second | 401,000 | 390,000 | 437 / 2,003 | No refusal; rowset counts level at 170 |
| The same on 15 nodes, one owner | 535,000 | 452,000 | 5,029 / 13,997 | The machine was 4% idle. Writes took 1.9 s, and panels collapsed. |
| The same with the default rule for owners | 535,000 | 308,000 | 5,195 / infinite | 9% idle. Writes took 2.7 s on 9 node cores, a third of the panels missed the cache, and there were 4,672 refusals. |

**G21 has not been met.** In four more runs, one of them with three owners, the cluster got 3 to 7 cores, the driver lagged by seconds, and
almost no load succeeded. In one, the partition stayed at one visible version for over 5 s. CPU starvation is the likely cause, but that was
not shown, and a cluster in that state should still finish some loads. A later test showed that [groups timed out after most of their writes](bugs/group-write-collapse.md).

On the virtual clock, with 120 tables at 10 loads a second each and 50 ms replies, no load takes over 115 ms
(`GroupRateLimitTest`). With 200 ms replies, a load behind another group takes 206 ms (`OverlappingGroupsTest`).

400 simulator seeds had 8,113 overlapping groups and no violation. Its loads are small, so only `LargeGroupTest`
and the runs above cover large groups.

## Wrong guess

A group was first written as chunks of 4 MiB, which fit every frame and could be encoded in parallel
("Let loads of several MiB share a transaction"). But each chunk is a sorted run, and a node rewrites a rowset
that has several. For a row of 150 columns it spends 27 µs if 800 come in one item, and 75 µs if they come in eight.
"Write a group as one chunk, and stream larger chunks" replaced that, and for the same reason gives a
stream's tablets about 1,000 rows in each chunk instead of 50. Its gain end to end was not measured alone.

## Next

[The profile at full scale](full-scale-writes.md) has the measurements that followed.

- Measure G20, G21, G13 and G16, and one owner against three, on an idle machine.
- A forward is encoded as one batch and decoded again. At feature level 4 it could carry the rows by bucket.
- A group's rows could be written while it waits for its version, at the price of more runs.
