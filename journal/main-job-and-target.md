# The main job and the target

## Problem

A warehouse front end does dozens of things. To know where effort goes, we needed one job and one number.

## Options

| Candidate | Why it lost, or won |
|---|---|
| Speed of large analytic queries (TPC-H) | The nodes do nearly all of that work, and they cannot change. A coordinator would be graded on someone else's code. |
| Point look-ups a second | Doris already publishes over 30,000 a second on 16 cores. The customer's 1,500 dashboards need about 600 queries a second. It stays a secondary goal. |
| Failover time | It matters, but a few times a year. It is a scenario of the main job, not a job. |
| **A labeled micro-batch becomes visible exactly once while dashboards query** | It happens 4,000 times a minute, it passes through every part of the coordinator, and the peers are weakest here. |

The peers' weakness is specific. Doris batches small loads only if they have no label, and StarRocks ignores the labels of
the loads that it merges. Their users choose between deduplication and a version rate that compaction survives. Both also
forget labels by count (2,000 and 1,000), which at this customer's rate is 30 and 15 seconds of loads.

## The number

Load p99, from the time at which a load was *scheduled* until it is visible, with an open-loop generator. A closed loop
would slow down with the system and hide its queue. A load that never becomes visible counts as infinite, so refusing work
cannot help. Below one second senders do not notice, and the number turns into the highest rate that stays below one second
while rowset counts level off. Without that last condition a coordinator could win a short run by leaving compaction debt.

## The target

The customer has 300 nodes, 180,000 tablets and 4,000 loads a minute. We design for 15 times that load rate, and for 1,000
nodes with a million tablets. The figures come from plausible growth of such a firm, not from the machines at hand. The
traffic's skew and query mix are estimates: no published logistics deployment gives them.
