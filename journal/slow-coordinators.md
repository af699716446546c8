# Slow and saturated coordinators

## Problem

On [336 nodes](many-machines.md#third-run-with-owners-of-cached-queries), one coordinator that got half of its cores collapsed loads and panels on all six, and so did a peak of ten seconds.
Owners were assigned by their work alone, and an owner started every query that the connections of all coordinators sent it.

## Design

| Question | Choice | Not built, and why |
|---|---|---|
| What shows a lack of CPU time? | The *scheduling delay*: how late a virtual thread runs that a timer starts every 20 ms (`SchedulingDelayMeter`) | Steal time misses other processes, and per-thread run-queue time misses the hypervisor. Utilization looks *low* on a machine that loses its cores. |
| How much does a slow coordinator own? | A weight, by additive increase and multiplicative decrease against the median delay (`OwnerWeights`) | A computed capacity needs the cost of its clients' requests, which no owner can take from it. Feedback needs no model. |
| And if all are slow? | Above a median of 25 ms no weight falls. | Moves would add builds to a saturated cluster. |
| What moves first? | What has no state: the callers' choice between two owners, and the grouping of loads. Then the balancer replaces owners, three a second. | Moving the deltas at once costs a key index. |
| Where does an excess of queries wait? | On the owner, before it decodes the plan and chooses the image (`OwnedQueryLimiter`) | A budget for what waiting queries retain would have to count runs that many states share. |
| How many may run? | 16 of each shape ([later](owner-weights-test.md#the-limit-of-a-shape) up to 256), which bounds the versions that a lagging entry retains. All shapes together get a limit that falls only while the scheduling delay exceeds 25 ms, and counts a query for its first 100 ms. | A fixed limit would let queries that wait for one build block all hits. |
| And the master? | Among six or more coordinators it has the weight 0. | Excluding it like a dead coordinator would move all its tables at once at each election. |

## What twelve coordinators showed

Two runs on 1,008 nodes, before these changes, added three causes:

| Observation | Change |
|---|---|
| Without any client, the master sent 103 MB/s for its tables. Round trips to it took 30 to 135 ms instead of 4 to 10, and every barrier, commit and publish paid that. | The weight 0 |
| One coordinator stayed at 5% idle for 25 s after it had lost all its tables. Over the window, 26% of its CPU time was the compiler's and 8% the cache's sweeps. A former owner advanced its entries for up to 16 minutes. | It drops them 20 s after their last use. |
| One peak suspended three of the twelve for five minutes, for failed probes. Probes to the master kept failing afterwards. | At most a sixth are suspended. |

## Measurements

Three coordinators with 2 cores and 3 GiB each, four nodes on 6 other cores, and the data in memory. **The machine was shared, each row is one run,** and the compiler still took over a fifth of the coordinators' cores.
The later builds also have other speed-ups of the same hour, so a row does not show one change alone. No checked answer was wrong. Times are p50 / p99 in ms.

```sh
bin/yardmaster benchmark production --scale 0.15 --seed 7 --nodes 4 --preload-rows 1500000 --changed-rows-per-second 8000 --connections 900 \
  --queries-per-second 60 --selective-queries-per-second 100 --bi-queries-per-second 30 --megabytes-per-second 12 --loads-per-minute 240 \
  --peak-factor 1 --warm-up-seconds 35 --seconds 50 --coordinator-jvm-option=-XX:ActiveProcessorCount=2 --coordinator-jvm-option=-Xmx3g
```

| Case | Build | Loads | Queries | Note |
|---|---|---|---|---|
| Six busy loops share one coordinator's cores for 30 s | Before | 790 / 16,193 | 174 / 12,085 | 19 loads refused. The first seconds of its warm-up ran on busier cores. |
| | Weights and limits | 87 / 1,023 | 28 / 845 | Its weight was 0.34 after about 12 s, when a table moved. |
| 200 BI queries a second, and 8 MB/s | Before | 2,667 / 19,255 | 11,272 / infinite | 141 queries and 3 loads failed. |
| | Weights, and limits from 10 ms for 250 ms | 71 / 669 | 29 / 510 | No weight fell; at most 32 queries waited on an owner. |
| | Limits from 25 ms for 100 ms, and no scans while queries wait | 51 / 477 | 17 / 268 | |
| Four times the loads for 10 s | Before | 862 / 14,325 | 29 / 9,451 | Both p99s were under 600 ms again from 18 s after the peak. |
| | Weights, and limits from 10 ms for 250 ms | 520 / 6,411 | 17 / 11,322 | From 8 s after it. The queries' p99 did not improve, and no weight fell. |

**The collapse under queries was a feedback loop.** Before, the entries lagged for lack of CPU time, and so queries sent 2,047 scans instead. Their joins probably took more of that time, and 59 advances failed.
`BypassLimiter` counted only the nodes' time. With the limits no entry lagged, and no query scanned for that reason. The peak still had 162 such scans, so the limiter now also refuses while queries wait for CPU time.

I had expected waiting queries to fill the heap. In the peak, with 245 queries on one owner, a histogram after a full collection had about 0.4 GB. There is no such histogram from before the change.

## Not done

- A slow coordinator still parses the bodies and plans the queries of its own clients, and a slow master stays the master.
- A saturated network link causes no scheduling delay, and so lowers no weight.
- Queries that wait for a build with all permits of their shape also delay its hits. They are [no longer refused](bugs/cold-start-refusals.md).
- Queries without an owner pass no such limit, and loads that saturate a coordinator by themselves still wait for seconds.
- What waiting queries retain is bounded by their number, and is in no budget of bytes.
- A view whose rebuild is deferred still scans without a bound. Building it when the limiter refuses its scan would also maintain views that are a true loss.
- The release of a former owner's entries, the master's weight and the end of a dead caller's queries have unit tests and [a test on real processes](owner-weights-test.md), but no measured gain. No threshold was tuned on many machines.
