# A slow first build made queries fail

- **Found by** an independent tester (a model), after a warning from the builder of the [owners' limits](../slow-coordinators.md). No answer was wrong, and no release had it.
- **Reproduction.** Two coordinators, and three nodes on one core. A panel over 600,000 rows has enough regular expressions for a scan of about 25 s. 150 clients start it within 46 s, with default settings. One run each, on a shared machine:

  | Build | Refused | By |
  |---|---|---|
  | 205645f4, before the owners' limits | 0 | |
  | 16 queries of a shape at once | 116 | `owned_query_shapes` |
  | With the first fix, and up to 256 at once | 20 | `medium_queries` |
  | With both fixes | 0 | |

- **First cause.** The queue of a shape had the limits of large queries: 30 s, or a quarter of the query's timeout. But its delay was one build's, whose end answers all queries at once.
  Now only a query's own timeout, or a full queue, ends that wait. Each user can also always run one query of a shape.
- **Second cause.** After 4 s, queries scanned beside a first build. No scan had ended yet, so `BypassLimiter` charged each with the assumed 0.12 s, and admitted them until `medium_queries` was full. That now needs a measured scan.
- **Tests.** `OwnedQueryLimiterTest`, and `awaitsAFirstBuildWhileTheCostOfAScanIsUnknown` in `CacheCostTest`. They fail without the fixes.
- **Remains.** Once all permits of a shape wait for a build, the same user's hits with other literals wait too.
