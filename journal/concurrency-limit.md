# What the limit on concurrent groups gains

This describes release 0.1.0. [One rate limiter](version-rate-limiter.md) has since replaced it.

**Problem.** `max_concurrent_load_groups` is meant for nodes that run out of CPU before they run out of compaction.
[Earlier runs](version-budget.md#a-limit-on-concurrent-groups) were too cold or too light to show whether it helps.

**Method.** `--profile customer --loads-per-minute 60000` with unlimited compaction on a 32-core VM, at 46b38c8 with a temporary
patch that changes the limit in a running cluster. Three clusters (seeds 51 to 53) each warmed up for 100 s. Four windows of
15 s followed in the order ABBA or BAAB, and then one with a limit of 4. There was no refusal and no violation.

| | No limit | **8, the default** | 4 |
|---|---|---|---|
| Load p50, ms, by cluster | 166, 225; 193, 188; 147, 205 | 146, 156; 133, 137; 116, 127 | 103; 101; 129 |
| Load p99, ms | 348, 381; 466, 396; 376, 401 | 345, 420; 319, 327; 343, 339 | 359; 296; 408 |
| Query p50, ms | 19-25 | 16-21 | 12-15 |
| Query p99, ms | 109-121 | 79-107 | 60-104 |
| Nodes, cores | 19.1-20.2 | 18.2-19.3 | 17.7-18.5 |
| Coordinators, cores | 3.7-4.5 | 4.0-4.6 | 4.3 |
| Thousand rowsets a second | 57-64 | 52-60 | 50-57 |

**The limit stays.** It takes about 30% off the load p50, 20% off the query p99 and 10% off the load p99, where the ranges
overlap. We found no cost at this rate.

A limit of 4 has better medians still, but no better load p99, and always ran last. The default remains 8, because a slot is
held for four durable round trips, so on slower disks or networks a low limit would delay loads while the nodes are idle.

**G2 with unlimited compaction.** Every window met the definition of `sustained` at 60,000 loads a minute, with at most 34
rowsets on a replica. Higher rates and longer windows were not run. An earlier p99 of 2,582 ms came after 30 s of warm-up, and
we had wrongly attributed it to the VM's core count.
