# The independent test of zones

An independent tester (a model) read the code of [zones](zones.md), and aimed at it in the simulator and on real processes, on a shared machine.
No confirmed row was lost, and no answer was wrong. It found [three ways in which a lost zone stopped the repair that loads needed](bugs/lost-zone-blocks-loads.md).

## What found nothing

| Tried, on 6 nodes in 3 zones | Result |
|---|---|
| A zone is lost for 12 minutes with default settings. In its first 3: pre-commits of 10, 20,000 and 600,000 rows, `DELETE`, `UPDATE`, new tables and indexes, a new and a widened column, a rewrite, `TRUNCATE`, an overwrite, and `replication_num` from 1 to 3 | Each succeeded. Three more pre-commits stayed open until the zone was back, and committed. The row count was exact, `ADMIN CHECK TABLE` found equal replicas, and each tablet had all three zones again. |
| Export and recovery while a zone is lost | `adopt run` stops with `TOO_FEW_REPLICAS`, as for any two unreached nodes. With the zone back it succeeds, and keeps the tags and rows. |
| Invalid or unknown zones, tags and node ids | Each error names the value |

Only read: the checks at level 3, the order of `TabletQueue`, the clone timeouts, and the choice of a scan's replica, in which health comes before the zone. Commit logs and redo logs are not rebalanced,
so they can keep two replicas in one zone; repair now restores their majority like any tablet's.

## What a returning zone copies

In that outage with default settings, five tablets of 46 MB got 1, 4, 10, 40 and 365 loads of 48 KB. By their sizes and rowset counts, the last three were copied whole: 47 MB for 0.5 MB of missed rows.
Whether the others escape depends on the rowsets that a tablet happened to have.

The protocol has one way to keep a boundary between rowsets: not to raise the compaction limit. `CompactionHolds` does that for the first six versions of a tablet that has a voter on an absent node with a zone.
We compared both builds once, on 30 tablets of 4 MB with 0 to 5 small rowsets, which got 1, 2, 4, 6 or 12 loads in an outage of 90 s, with `stale_rowset_retention=5s`:

| | Written by the returning nodes | Missed rows |
|---|---|---|
| Before | 98 MB | 2.9 MB |
| With holds | 28 MB, of which clones of whole replicas were 20.6 | 2.9 MB |

That is the size of five tablets, and six had 12 loads. So late corrections to old partitions, and hourly loads, no longer copy a replica. **A busy tablet still is copied whole,** and G28's "only the versions written meanwhile" is unmet for it.
One run of `--fault zone-loss` with the holds, at 20 MB/s and with `stale_rowset_retention=20s`, cloned 341 MB of missing versions and 564 MB of whole replicas. No request was refused, and all 11,349 answers were right.
The load p99 was above 1 s for one interval at the loss (1.6 s, with a stall of 703 ms) and for one after the return (2.1 s).

| Not chosen | Why |
|---|---|
| Holding 32 versions or more | From ten unmerged small versions, `ReplicaBacklog` reports the node as backlogged, and the master could then measure too low a capacity and delay all loads. Admission would first have to know of the hold. |
| Holding for the whole outage | A replica refuses writes at 1,000 rowsets. |
| Holding only once the zone counts as lost | A new master gets reports, and raises limits, before it has found the nodes dead. |

## All coordinators restart

Two runs of `--fault coordinator-restart` at 20 MB/s and 120 queries a second, with 3 coordinators, 3 nodes and the driver on 12 cores of their own. No request failed, and 14 and 5 attempts were refused and retried.
**Both p99s were under 1 s again after 20 and 25 s,** within the goal of 30. The worst p99s were 19 and 23 s for loads, and 14 and 11 s for queries. The earlier miss was the busy machine.

| Seconds after the kill | What happens | Cores, in the second run |
|---|---|---|
| 0 to 7 or 8 | The JVMs start, elect a master (at 4 s in the first run), replay the journal (until 6 s) and warm up | 10 at the peak, of which the JIT compilers take 5 |
| The next 6 | The ports are open, and the backlog runs on cold code | All 12: request threads 5, against 1 before; compilers 2.5; nodes 1.5 |
| Until 20 to 25 | The backlog drains | All 12: compilers 3.5, nodes 3.5, request threads 2 |

The master's thread was never among the seven busiest, and its first heartbeats took 90 ms. So the limit is compilation, and nothing in the master was changed. The next step is the JDK's ahead-of-time cache from a training run.
The cache was small at this scale, so these runs say nothing about scanning its entries again.

## A paused master

With the same traffic the longest stall was 1,055 ms, within the goal of 1,200; the load p99 was 6.0 s. A second test sent loads and queries to each coordinator separately, on busy cores. The paused one's clients waited 5.4 to 5.7 s,
and the others' at most 1.2 to 1.8 s. No server can answer for a stopped process, whose kernel still accepts connections: only a client's timeout and a retry with the same label on another coordinator shorten that.

## The benchmark's figures

| Could hide | Now |
|---|---|
| A stall counted only in the interval of the last load before it. The interval in which all coordinators were down showed 0, and the one before the fault 7,641 ms. | It counts in each interval that it overlaps. |
| `new_replicas` was 0 while the returning nodes copied whole replicas. | `cloned_bytes`, from `yardmaster_master_cloned_bytes_total` |
| Requests that never succeed do not fail a run, and `failed` omits refused attempts. | The manual says so. |
| A stall needs all loads to wait, so one blocked table or coordinator shows only in the p99, and only above 1% of the requests. | Unchanged; read `max` too. |
