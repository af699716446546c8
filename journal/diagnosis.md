# Finding the slow node, table and statement

## Problem

In a trial as a user, one slow node raised load p99 eightfold while the console showed "5 of 5 nodes alive". No metric or listing had a node's latency or a table's, profiles began at 5 s for panels
of 4 ms, and `SHOW PROCESSLIST` covered one coordinator. The nodes are frozen, so only a coordinator's view of its own calls can tell.

## Design

Each coordinator measures and judges alone, in memory. A listing asks all coordinators and adds their reports up. Nothing is journaled, and nothing is sent unless someone looks.

| Class | Job |
|---|---|
| `NodeCallMeter` | Wraps the `StorageClient`, so it times the master's calls too, and no caller changed |
| `SlowNodeDetector` | Compares each node with the median node every 5 s |
| `ActivityRecorder` | Tables and statements of two minutes in full, and the costliest of each minute for an hour |
| `StatementShape` | A statement's digest and text without values, from the tokens that the plan cache needs anyway |
| `PeerReplies` | The calls to all coordinators: 2 s, and peers only at feature level 4 |

These alternatives were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Send the samples to the master in heartbeats | 1,000 nodes, four phases and every coordinator, all the time, on the loop that commits. A failover would lose the history, and mixing coordinators' samples would blame nodes for one coordinator's pauses. |
| A fixed latency limit | It names every node of a busy cluster, and none on fast disks. |
| One mean for each node | The few nodes of a table with large loads would always be slow. Writes and scans are therefore compared in size classes, a factor of 4 apart. |
| The median call instead of the mean | A node that stops for 40% of the time has a normal median. The mean needs a guard against a single pause: three of six windows. |
| A scan's whole duration | It depends on the query more than on the node. Only the time outside the operators counts, so a disk that only reads slowly is **not** found. |
| Parse the reasons out of `EXPLAIN ANALYZE` | A routed query has no profile below 100 ms. `QueryResult.getScanReason` is a constant string in most cases, and travels in the owner's reply. |
| Metrics for the N busiest tables | Series would come and go, and the operator would not decide which names `/metrics` reveals. `metrics_tables` lists them. |

The normalized text is built from a list of allowed tokens: whatever is not a keyword, operator or name is a `?`. Only statements that were planned are recorded, since a mistyped one can have a password where a name is expected.
Some reasons quote a time or a limit, so their numbers are masked too.

Connection ids counted from a random start, which made a collision between coordinators rare, but more likely the more sessions there are. Their high seven bits are now the coordinator's rank by address.
Two sessions can share an id only if ranks have shifted and two random 24-bit counters meet.

## Does it name the right node?

Three coordinators on a shared machine whose load average was 70 to 100 on 32 cores. Disks were slowed by a preloaded library that sleeps 60 ms in each fsync. One run each.

| Cluster | Condition | Named | First warning after |
|---|---|---|---|
| 4 nodes, 7 tables, 25 loads and 16 queries a second | Healthy, 85 s | Nothing | |
| | All four disks slow, 50 s: load p99 from 80–135 ms to 330–760 ms | Nothing | |
| | Node 2's disk slow | Node 2: `write` 84 ms against 3.4, `publish` 104 against 2.8; two tables, and none of the five without a replica there | 15 s |
| | Node 4 stopped for 400 ms of each second | Node 4: `write` 108 ms, `scan` 98, `publish` 33; five tables, of which the two with one replica had a p99 of 400 ms | 15 s |
| `benchmark production --scale 0.1 --nodes 6` | Healthy but short of CPU: load p99 2.35 s | Nothing | |
| | `--node-delay-ms 50 --delayed-nodes 1` | Only node 1, in all four phases | |

A wrong guess: `heartbeat` was expected to show the stopped node, and did not. It does show a constant delay. In the last run the median node's write took 17 to 21 ms and the delayed one's 73 to 81,
so a cluster that was a little busier would have hidden those 50 ms from that phase behind the ratio of 3.

The first test with a paused peer found that a result set never reported its number of warnings, so clients would not have noticed a partial listing. It does now.

## Cost

CPU time and allocation of one call, in a loop on the shared machine; the lowest of six rounds. No end-to-end comparison was run, because these are far below its noise.

| Work | Time | Allocation |
|---|---|---|
| Recording a cached query of 55 tokens; tokenizing it takes 4,340 ns | 1,010 ns, of which the digest is 780 | 680 B |
| The same with a reason to mask | 1,330 ns | 810 B |
| The same if each statement is new, so that the cheaper half is evicted again and again | 2,870 ns | 4,240 B |
| Recording a load, among 3,000 tables | 230 ns | 30 B |
| Timing a call, among 1,000 nodes | 100 ns | 110 B |
| Judging 1,000 nodes in three phases, every 5 s | 1.1 ms | 2.1 MB |

So 10,000 queries a second cost 1% of one core. An hour of 3,000 busy tables, with 1,000 new statements of the greatest length in each minute, retains 9.3 MB. That is outside the memory tree, like the console's counters.
Its largest report has 2.6 MB, and the slowest takes 31 ms. A user other than an administrator reserves 2 MiB for each coordinator while the replies arrive; the summed rows are not counted while the client reads them.

With 3,007 real tables, `table_activity` takes 150 to 170 ms, with or without the skew of all of them, and the other tables 40 to 70 ms, including the client's start.

## The console

It was checked in Chromium with those tables and 1,000 registered nodes, of which four were real; a script in the page marked the others alive. The table of busiest tables now has the page's whole width, and no panel overflows at 1,280 or 1,024 px.
At 390 px, three tables scroll within their panels. The new part of a refresh is 25 KB and takes 20 to 60 ms, because it asks only for the tables that the page shows.

The older part is 1.2 MB every 2 s: each coordinator's counters of every table, from which the page ranks them. That grows with tables times coordinators, and is the next thing to move to the server.

## Limits

- No real cluster of more than six nodes has run the detector. A unit test has 1,000.
- With tens of thousands of accounts, one panel is as many rows, and each is too cheap to stay among the 1,000. A row for each digest over all accounts would show administrators its total.
- The reason of a maintainable query that was scanned does not say which of the cache's `MissCause`s applied.
