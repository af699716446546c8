# CACHE-4: a top-groups panel failed with error 1037 once it was cached

**Found by** an independent tester (a model) of the caches.

**Symptom.** `GROUP BY ... ORDER BY ... LIMIT 10` over 1.2 million groups ran 42 times, and then failed in every run.

**Cause.** Nodes select the top groups of their own tablets, whereas `CachedStage` decodes all groups of all partitions first. Only a
refusal of its working memory led to a scan.

**Fix.** An attempt that has decoded cached rows and exceeds its memory limit starts again without the cache. A stage that starts after the
query's first row cannot, so it scans the partitions whose answers exceed an eighth of the limit.

**Cost.** Each run of such a query decodes cached rows in vain before it scans.

**Test.** `CachedAnswerTest.answersCachedTopGroupsWithinMemoryOfScan`. The case after the first row has no test.
