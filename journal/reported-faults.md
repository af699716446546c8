# Do the tests of the reported faults fail without their fixes?

## Problem

Many fixes of 0.1.0's wrong answers were committed together with their tests, so nobody had seen those tests fail.

## Method

Tests of a running cluster take its jars from `-Dyardmaster.lib`, so they ran against 0.1.0. For tests in one process that is
impossible, since they do not compile against the release. There we disabled the fix in one line.

| Fault | Test | Without the fix |
|---|---|---|
| Text compared with exact numbers as DOUBLE | `numeric-text.test` | Fails on 0.1.0 |
| Rounded quotients; date functions that fail a query; times that only loads accepted; JSON as text | `quotients.test`, `row-errors.test`, `conversions.test`, `json.test` | Each fails on 0.1.0 |
| Skipped executable comments, and views lost from a dump | `executable-comments.test`, `ClientProgramTest` | Both fail on 0.1.0 |
| Skipped generated partitions; their replica count | `generated-partitions.test` | Fails on 0.1.0 |
| Untyped fields, JSON booleans, quotes, ignored headers, one bad row | `FieldMappingTest` | 48 rows fail on 0.1.0 |
| Incomplete rows from partial updates | `PartialUpdateTest` | 12 fail on 0.1.0 |
| Stored sums that wrap | `SumRangeTest` | 7 fail on 0.1.0 |
| `FINISHED` for another table's label; SeaTunnel's prefix | `LabelTest` | 5 fail on 0.1.0 |
| Vector's dropped batch and health check | `LoadSecurityTest` | 2 fail on 0.1.0 |
| A pre-commit lost with its disks | `LostRowsTest` | Fails on 0.1.0 |
| Row counts that grow with upserts | `TableStatisticsTest` | Fails on 0.1.0 |
| A pre-commit's ignored timeout | `StreamingTransactionTest` | Fails with the fix disabled |
| Cross-site requests; raw delimiters | `HttpServerTest` | 8 fail with the fixes disabled |
| Directory modes | `ClusterDirectoryTest` | Fails with the fix disabled |
| No retry of a stage that fails while it opens | `GatherOperatorTest` | Fails with the fix disabled |

The remaining ones were seen to fail when they were fixed: the [Kafka connector](kafka-connector.md), the
[snapshot copy](snapshot-catch-up.md), the [diverged replica](diverged-replicas.md), and in the
[simulator](precommit-durability.md#the-simulator) DDL under a pre-commit and the leaked pending write.

## Limits

A failure on the release is weak evidence for a test that also uses a new setting or statement: `TableStatisticsTest`,
`LostRowsTest` and one case of `SumRangeTest`. `DiskSpaceTest` checks the message of a full journal disk, not that a coordinator prints it.
The cache in which one wide query disabled narrow ones was replaced; its test was ported to `ResultCacheTest`.
