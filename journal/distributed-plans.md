# Distributed plans: assume the cheap case, restart when it is wrong

## Problem

A join can broadcast its smaller input or shuffle both. An aggregate can merge its partial results on the coordinator or
on nodes. The cheap choice is right for every dashboard and fatal for an analyst's large query. The nodes keep no column
statistics and cannot be changed, so the coordinator knows stored row counts and nothing about selectivity or the number
of groups. At the customer's size every estimate that is derived from row counts is huge, even for `GROUP BY status`.

## Options

| Option | Cost |
|---|---|
| Decide by estimates | A dashboard over a large table would shuffle. With 48 scanning nodes and 16 workers that is 48 x 16 page fetches on top of 64 starts, against 48 calls, and nothing could be cached by partition. |
| Always merge and join on the coordinator | Fails at the memory limit for exactly the queries that shuffles exist for. |
| Switch while running | Streams of the storage protocol cannot be read twice or redirected, so the coordinator would have to upload what it has already taken. |
| **Start with the cheap plan, count bytes, and plan again at a limit** | Up to 2 MiB (broadcast) or 8 MiB (gather) of wasted transfer, plus the scans behind it, once for each operator that was misjudged. |

Only the last was built; the others are ruled out by the arithmetic above. A restart is safe because a query is a pure
function of one image. The same loop therefore also handles a node that is lost during a shuffle.

A broadcast goes through the coordinator as a `Values` operator, and not from node to node. That costs the coordinator's
bandwidth, but the fragment then depends on no other node, so it can be retried, hedged and cached like a plain scan. Between
300 producers and 300 consumers an exchange would need 90,000 connections.

## Aggregation below dimension joins

A quarter of the benchmark's group-by queries join a table of 100 hubs. Broadcasting it makes each node decode it and build
a hash table for a tablet of 56 rows, and ties every cached result to the dimension's version. The facts are instead
aggregated by join key, and joined on the coordinator. The planner puts the input with the lower *estimate* on the right,
which after a selective filter can be the fact table, so the rewrite picks the dimension by *stored* rows on either side.

## Windows

A sliding frame needs either removable accumulators, which MIN and MAX lack and the frozen engine does not have, or a
segment tree. The tree needs only the split into partial and merge steps that distribution has anyway, so windows reuse the
engine's accumulators unchanged, in O(n log n). `GROUP_CONCAT`, percentiles and floating-point variance have no such split
and read each distinct frame whole.

## What the random plan test found

`RandomPlanTest` runs random plans with random estimates, limits, loads and node faults, against the same plan in one
process. It found one wrong answer, and only once its generator produced empty inputs more often; sqllogictest found the same.
`SELECT count(DISTINCT a), count(*)` over no rows gave NULL for the second count, as the SUM of no partial counts. It also
found two needless failures:

- A union of a few rows failed when a node was lost in its second branch, because the first branch's rows had already gone
  to the client. The first 256 KiB of a result are now computed before any row is sent.
- A fragment was failed as soon as the master called its node dead. When the master was wrong, long shuffles failed on healthy
  nodes. The first two guesses, about idle streams and finished producers, were real but not the cause. The coordinator now
  confirms the master's word with a call of its own.

## TPC-H in release 0.1.0

All 22 queries return DuckDB's rows at scale 0.01 in CI, and at scale 1 with:

```sh
bin/mvn verify -Plong -pl :acceptance -am -Dtest='TpchTest#answersAllQueriesAtScaleOne' -Dsurefire.failIfNoSpecifiedTests=false
```

Milliseconds, as the range of three runs after one warm-up, without the result cache. One coordinator, four nodes and DuckDB
ran on a 32-core VM that was also running other tests. DuckDB uses all cores, and a node one for each fragment.

| Query | Yardmaster | DuckDB | Query | Yardmaster | DuckDB |
|---|---|---|---|---|---|
| Q1 | 274-384 | 61-70 | Q12 | 224-332 | 51-67 |
| Q2 | 116-166 | 30-54 | Q13 | 178-234 | 94-113 |
| Q3 | 212-299 | 56-86 | Q14 | 145-207 | 28-62 |
| Q4 | 298-345 | 89-100 | Q15 | 182-259 | 40-58 |
| Q5 | 355-540 | 37-60 | Q16 | 212-281 | 192-475 |
| Q6 | 69-76 | 9-18 | Q17 | 603-662 | 35-63 |
| Q7 | 249-321 | 115-142 | Q18 | 270-285 | 100-138 |
| Q8 | 282-429 | 54-78 | Q19 | 378-599 | 67-128 |
| Q9 | 562-592 | 263-339 | Q20 | 233-363 | 39-68 |
| Q10 | 337-666 | 104-303 | Q21 | 671-751 | 182-218 |
| Q11 | 118-130 | 35-73 | Q22 | 83-154 | 42-64 |
