# The baseline

The baseline is commit `b6f003b4efaad1c254cd2335aa13844da551bea4`, tagged `baseline`. It is the commit that froze the engine
and the node, and so the first that did the main job on the frozen tier.

It has one transaction per load, no result cache, and each replica on the least loaded node. Nothing else was held back: it
already batches journal records and publishes, proceeds on a majority, caches plans, and hedges scans.

## Figures

`customer` on a 32-core VM. The first run was on an earlier build, before the freeze, with default JVM options. The others
use the options in docs/performance.md.

| Run | Load p50, p99 ms | Query p50, p99 ms | Node cores |
|---|---|---|---|
| Before the freeze, 40 s | 593, 1,473 | 183, 779 | 21.7 |
| Seed 5, 30 s | 246, 1,452 | 76, 665 | 21.3 |
| Seed 7, 120 s | 279, 1,035 | 77, 527 | 21 |
| Seed 7, 120 s | 241, 907 | 68, 485 | 21 |

A third 120 s run did not finish within its time limit on a contended host. With seed 5 the coordinators used 4 cores, the
300 nodes 20 GB, and the nodes published 13,300 rowsets a second and compacted 88% of that. The roofline was 1.6 ms.

The first run reported three violations. They were a defect of the checker, which ignored that an overlapping upsert can
push a group out of a top ten ([history-checker.md](history-checker.md)). The later runs had none.

Later runs of 30 s each had a load p99 of 518, 511 and 752 ms at 1,000, 2,000 and 4,000 loads a minute. A master kill, which makes
all nodes report at once, stalled loads for 1,137, 1,585 and 2,667 ms at those rates. We disabled the driver's replica audit for
them. On one hot table the baseline reaches the rowset limit and refuses most loads.

## Report storms and slow compaction

`--profile customer --seed 33 --warm-up-seconds 45`, one run each.

| Scenario | Load p50, p99 ms | Query p50, p99 ms | Longest stall, ms |
|---|---|---|---|
| `steady`, 40 s, on a contended host | 585, 1,205 | 151, 608 | 514 |
| `report-storm`, 40 s | 219, 812 | 62, 387 | 476 |

Neither had a refusal or a violation. **The report storm does not reproduce:** its p99 is within the range of the steady runs.
The baseline already compares reports off the event loop, and has no lock for which a load could wait.

**Slow compaction does.** In `slow-compaction` a replica reached the limit of 1,000 rowsets within 90 s. After 150 s, 5,833 of
about 10,000 loads had finished, none of them in the last 20 s, with 33,375 refusals of loads and 703 of queries. Half of the
load refusals were `TOO_MANY_VERSIONS`, and half named a partition whose visible version had stalled. The run's time limit ended the
history check, so it has no percentiles and its answers are unchecked.

## The first bottleneck

Node CPU, through the number of calls. We had expected the master's publish fan-out or the journal, but no coordinator
thread came near a full core. A load into one large partition calls 144 nodes twice, a job of 20 writers does so 20 times in
the same instant, and a week's dashboard calls about 118 nodes. At about 0.7 ms a call, the customer's own rate nearly
fills the machine. Behind it stands compaction: that rate already uses 70% of what the nodes can merge.

[placement.md](placement.md) and [group-commit.md](group-commit.md) attack the two.
