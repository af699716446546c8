# Cheap requests beside costly ones

## Problem

With uncached panels offered at three times the capacity, a look-up by shipment id took 12 and 24 s instead of 10 ms, and three quarters of them were refused. It seeks in one tablet of
each of 31 partitions, and `ScanClassifier` counted all rows of those tablets, so it queued with the analysts. On 1,000 nodes, 3,000 selective queries a second
waited 3 s for the 64 permits of `small_queries`, which the queries of a few hot nodes held.

## Classifying

| Option | Verdict |
|---|---|
| Count a seek as a few rows | Wrong if the first key column is a day or a large customer. It is only the assumption before a first run, and only if the seek fixes the distribution columns. |
| The nodes' elapsed time | It includes waits for a core, so an overload would move cheap queries into the queue of costly ones. |
| **The rows that the nodes report, by the stage's shape without literals** | Chosen (`ScanHistory`, `ScanRate`). Load does not change it. Time counts only above 1 µs a row, and as the lowest recent value. |
| The highest recent row count | One large customer would send all others to the costly queue. The geometric mean follows the typical run. |

Only the chosen one was built. A scan without a condition on the first key column always counts in full, because a `LIMIT` that ended it early says nothing about the next literal.

## Queues for each node

Point and small scans take no permit for the query. Each fragment queues for its node (`NodeQueues`), and `ReplicaSelector` prefers the shortest queue, so a
queue forms only when all replicas are busy. The two classes have separate queues: a seek mostly waits for the network and gets 64 permits, while a small scan
keeps a core busy and gets 2 to 16, by the congestion signal that [paces large scans](heavy-neighbors.md#pacing-scans).

- The wait counts as the fragment's latency, so a fragment behind a paused node is hedged.
- A permit ends with the first page. With the 20 ms pause of paced fragments, unread results held all permits of a test whose clock stood still.
- A small shuffle is now a medium query, since its fragments wait for each other and could deadlock in these queues.
- A queue also refuses a query once its oldest request has waited a quarter of that query's timeout. At three times the capacity a newcomer waits three times as long as the
  oldest has, so with the fixed 30 s it would start just as it timed out.

## The coordinator's cores

Distinct counts that merge millions of cached groups take no scan permit. Now a query that has computed for 100 ms queues for `cpu_intensive_queries`, and
`PlanHistory` makes a plan that did so three times pay from its first time slice. A slice also continues across waits; before, a query that computed for 1.9 ms between pages was never charged.

**The first version did not help:** with one permit for each core, look-ups still took 4 s. The merge loops had no `checkRunning`, so six of them held all six carrier
threads, and each was charged 10 ms for a slice of 700. With loops that yield, and half as many permits as carriers, look-ups took 1.3 s. Each refused query had by
then spent about 80 ms on selecting its rows (inferred from the CPU time), so a plan that is known to be long now queues before it reads any state.

## Results

3 coordinators and 4 nodes on 6 cores, with 5 million events, 15 small loads, 40 cached panels and 30 look-ups a second. The costly queries are offered at 30 a second, which
is over four times the capacity. **The machine was shared,** with 1.5 to 8 runnable threads for each core, so only large differences mean anything. Cells are p50 / p99 in ms, from one run each.

| Beside | Build | Look-ups | Cached panels | Loads | Costly queries answered a second |
|---|---|---|---|---|---|
| Nothing | Before | 9 / 31; 12 / 52 | 8 / 28; 10 / 49 | 127 / 233; 160 / 291 | |
| | After | 21 / 101; 15 / 53 | 22 / 160; 12 / 55 | 174 / 261; 171 / 310 | |
| 16 kinds of uncached panels | Before | 11,894 / 24,941; 24,130 / 25,854, and most refused | 60 / 388; 49 / 390 | 293 / 720; 292 / 720 | 3.6; 2.3 |
| | After | 836 / 4,941; 111 / 692, and none refused | 387 / 15,553; 75 / 802 | 780 / 4,672; 253 / 791 | 1.9; 1.9 |
| Large distinct counts | Before | 12,406 / 23,116 | 11,100 / 21,821 | 301 / 12,135 | 7.2 |
| | Loops yield | 1,256 / 6,637 | 569 / 5,102 | 290 / 2,359 | 1.7 |
| | They also queue first | 39 / 503 | 35 / 446 | 273 / 638 | 4.8 |

The first of the two runs with uncached panels had four times as many runnable threads on the machine after the change as before it.

**G25 is not shown.** Cheap requests no longer wait in a queue with costly ones, but their p99 was still 5 to 10 times the undisturbed one. Three coordinators each keep at least 4 paced
fragments, all fragments of a shuffle and three quarters of the cores, which is several times these 6 cores. A run on 32 quiet cores must show whether that remains. Small scans at 15 times the
capacity delayed everything by seconds in both builds, and G24 was not run.

## Keeping `SizeFeedback`

A plan whose groups always exceed `query_max_gather_bytes` ran its scan twice at every refresh. Remembering the feedback at once would be worse: the first run of a large
distinct count also exceeds the limit, its second builds the entries that then serve it, and a shuffle is never cached. So `PlanHistory` reuses the feedback after three such runs in a
row, for 4 and then 16 runs, and tries the first plan in between. It is keyed by the plan's shape and not stored in `PlanCache`, which keeps the planner apart from execution and covers uncached plans too.
