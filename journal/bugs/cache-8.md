# CACHE-8: a query that had waited for a build then waited for its advance without a limit

**Found by** an independent tester (a model), by reading `CacheReader`.

**Symptom.** A query arrives at a later version than that of a running build. With deltas that do not arrive, it waited until its
`query_timeout`, while the queries after it scanned after 1 s. This was seen on the virtual clock only. On a real cluster with about 65,000 upserted rows a
second, a gap ended each wait within 3 s, also without the fix. So it is not proven to be the tail of 28 s in [the cache's costs](../cache-costs.md).

**Cause.** The limit on the lag was applied only if the entry was built when the query asked for its state.

**Fix.** The limit starts when the build ends.

**Remaining.** The wait for the build itself has no limit but the query's timeout.

**Test.** `CacheCostTest.scansIfTheAdvanceAfterAnAwaitedBuildLags`.
