# Safety rules and goals

Comments and journal entries cite these by number.

| Rule | |
|---|---|
| S1 | The epoch is the Raft term plus an offset. A master sends no command before a record of its term has committed. |
| S2 | Commands to nodes follow from committed records only, and stay correct however late they arrive. |
| S3 | A node's process is used and counted only after its registration is journaled. A restart voids its earlier acknowledgments. |
| S4 | Replay decides a commit: free labels, an open id block, existing partitions, staged majorities. The first outcome is final. |
| S5 | Rowsets are discarded only once the journal shows that they can never commit. An unknown outcome is reported as unknown. |
| S6 | One record makes a transaction visible, after its predecessors, once a majority of each tablet holds it. |
| S7 | Labels belong to a database and are kept until an administrator releases them. A retry is not told `FINISHED` if the label went to another table. |
| S8 | A query passes a read barrier that starts after it arrived. No rule depends on a clock. |
| S9 | Replay decides replica changes. A replica votes once it has caught up, and goes only if enough complete ones stay. |
| S10 | Only replicas that this journal placed are dropped. DROP and TRUNCATE can be undone. |
| S11 | A coordinator with an old or empty disk catches up before it votes or answers. |
| S12 | Queues, buffers and caches are bounded, and overload is refused early. No request stops a coordinator or a node. |
| S13 | A cached answer equals a scan at the query's version. Deltas apply only without a gap, and no load waits for them. |
| S14 | A new record, field or peer call is used only once the journaled feature level allows it. A member that cannot replay a record stops. |
| S15 | A job's progress and its effect are in one record. Killing, pausing or repeating its runner changes no answer. |

| Goal | |
|---|---|
| G1 | At the customer's rate, a third of the baseline's p99s, and a load p50 of 30 ms |
| G2 | 60,000 loads a minute sustained; at least 20,000 |
| G3 | 11,500 labeled one-row loads a second into one table |
| G4 | With slow compaction: no refusal, level rowset counts, load p99 under 3 s |
| G5 | A failover stalls loads for under 2 s |
| G6 | A report storm raises load p99 by at most half; 10 ms of CPU per 10,000 replicas |
| G7 | A dead, paused or slow node at most doubles the p99s |
| G8 | 3,000 queries a second; 35,000 look-ups without the result cache, and 60,000 with it |
| G9 | 500 MB of heap per million tablets, whatever the number of labels |
| G10 | Twice the sustained rate for a minute is survived, and p99 recovers within 10 s |
| G11 | 1,000 nodes hold 20,000 loads a minute and 3,000 queries a second on large data for 30 minutes, through a killed and a paused master: load and panel p99 under 500 ms, and under 2 s in the minute after a fault. For release 0.1.0: both p99s under 1 s, on small data. |
| G12 | On the busiest table at the end of a day, a panel p99 of 50 ms (100 with updates) on 4 cores |
| G13 | At the customer's rates on large data, a p99 of 100 ms for loads, panels and point queries, and 2 s for ad hoc queries |
| G14 | On large data, 20,000 loads a minute, or 20,000 panels a second; three coordinators serve 2.5 times the panels of one |
| G15 | Panel p99 stays under 1 s when a coordinator dies. After all restart, loads resume within 2 s of the election, and panels meet G13 within 60 s. |
| G16 | Half the load p50 and p99 of release 0.1.0; 120,000 loads a minute sustained |
| G17 | On eight randomly drawn workloads, a third of that release's load p99, and none clearly slower |
| G18 | 200 two-phase writers checkpoint into one partition every 2 s: no refusal, and a p99 under 300 ms for each phase |
| G19 | Beside analysts, slow readers, bulk loads or large DDL, load and panel p99 at most double, or stay under 150 ms |
| G20 | Under production traffic of 100 MB/s, a load p99 of 500 ms and a panel p99 of 200 ms, without refusals; 1 s with slow nodes. 200 MB/s sustained. |
| G21 | Into one table of 48 buckets with panels, 535,000 rows a second: appends, upserts or partial updates. 200 two-phase writers of 1 MB every 5 s. |
| G22 | A coordinator spends 2 and 2.5 µs on an event row in CSV and JSON, and 16 and 22 µs on a shipment row. One stream reaches 300 MB/s, and half of that beside slow nodes. |
| G23 | 28 of 32 realistic panels take under 50 ms of CPU. 300 BI queries a second on 35 million changing rows have a p99 of 500 ms. |
| G24 | 3,000 selective queries a second on changing rows have a p99 of 100 ms. |
| G25 | Beside three times the capacity in uncached queries, the p99 of loads, cached panels and look-ups at most doubles, or stays under 150 ms. |
| G26 | 1,000 nodes take 1 GB/s, 1,000 BI and 10,000 selective queries a second for 10 minutes, with both p99s under 1 s, on at most 12 coordinators of 8 cores. |
| G27 | Twice the coordinators give 1.8 times the sustained rate and the cache's capacity. |
| G28 | Under that traffic, a killed master stalls loads for 0.5 s, slow or restarting nodes fail no request, and p99s recover within 30 s from a lost zone or a restart of all coordinators. |
| G29 | With 3 million tablets, a report costs the master 1 µs for each replica, and its other background work follows the rate of change. |
