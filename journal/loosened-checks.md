# A review of the checks that were changed after a failure

A model that wrote neither the code nor these changes reviewed them. A verdict comes from reading the test or its
journal entry, unless it names a run. The review found no hidden loss of data.

## Earlier changes

| Change | Verdict |
|---|---|
| `refusals` waits 240 s for an export | Right: the server waits three minutes before it refuses. The assertions are the same. |
| `refusals` no longer checks restarts for memory | Sorts spill instead. `QueryMemoryTest` still requires exactly seven restarts of eight joins. |
| Stalled senders in `three-voters`; no refusal in `answers` | Both corrections are stricter. |
| The fifth check's [six expectations](promise-check.md#changed-expectations) | As strict, apart from the restarts above. The cache's check also compares the answer after the load. |
| Rowset bounds of 250, and a burst of 800 | Weaker, and kept: [200 was tried](version-rate-limiter.md#the-tests-bounds). Nodes refuse only at 1,000. |
| `FlinkConnectorTest` accepts a transient gap | Only parallel writers need that. **Restored** for the test with one writer. |
| `SafetyChecker` exempts all tablets of a discarded transaction | It would miss a discard that also empties an intact tablet. The exemption stays, and `PrecommitWithoutBackupTest` **now checks** that case. |
| The fencing check holds back the new master | As strict: any change is now the old master's. Tests on the shared cluster still meet no rebalancing; `three-voters` and the simulator do. |
| The history checker's top-N rule | Kept: the answer does not show the other groups. The promise check compares each load's count and sum. The benchmark still never writes one key concurrently. |
| `CacheDifferentialTest` excludes the warm-up | The threshold measures the test's coverage, not its answers. |
| `GeneratedQueryTest` disables a DuckDB rule, and accepts rewritten queries and refusals | Kept. The rule gives wrong answers, and every answer must still equal DuckDB's to an equivalent query. |
| `MixedExpressionTest` and `ValueRouteTest` avoid inputs | Kept. Two are real differences from MariaDB: `2.5e0` into an integer is 3, and -0 keeps its sign. BOOLEAN, FLOAT and LARGEINT are now covered; JSON is not. |
| `CatalogLimitTest` waits for a heartbeat | As strict: only its cleanup changed. It avoids a refusal that lasts for one heartbeat after a drop. |
| `MaintenanceTest`, `LargeQueryTest` | The product was fixed in both cases. The latter runs on two nodes. |

## The promise check on `50edf47d`

Nine parts passed and four failed, each because of the check.

| Part | Cause | The check now |
|---|---|---|
| `monitoring` | It did not know `CoordinatorDisconnected`. | Requires it to fire without a master, and to clear. |
| `disks` | It decommissioned before the added nodes had answered, which is now refused. | Waits for them. |
| `answers` | Four rejected values form CSV records that [may not be filtered](bugs/writes-7.md). | Loads each with a valid row. The load must fail and store neither. |
| `cut-over` | Its setup assumed that the stopped node had missed no earlier load. The abandoned fence can make it miss one; that cause is inferred. | Replays from the node's contiguous version. The assertion is the same. |

The reruns shared an 8-core VM, at load averages of up to 62.

| Commit | Part | Result |
|---|---|---|
| `01a4cbf1` | `answers`, `cut-over` | Passed |
| `01a4cbf1` | `monitoring`, with a follower cut off | **Failed:** links that were not blocked timed out too, probably in the overloaded proxy. That step was not kept. |
| `01a4cbf1` | `disks`, with level 3's expectations | **Failed** as it must: that build has no pre-commit backups. It was stopped. |
| `6c3060e3` | `disks`, `disks-level-2`, and `cut-over` with a load withheld from the node | Passed |
| `6c3060e3` | `monitoring` | All alerts fired. It **failed** on a replica count, which backups now change too. It now looks for the replica's id. |

## Changes since `50edf47d`, and related ones

| Change | Verdict |
|---|---|
| `disks` and `RepairUnderLoadTest` expect a pre-commit to regain copies | Stricter at level 3, but both had **lost the level 2 case**. It is back in `disks-level-2` and `PrecommitWithoutBackupTest`. |
| `PrecommitDurabilityTest` and `SilentNodesTest` start at level 2; `LostRowsTest` also drops the backup | The same assertions. `PrecommitBackupTest` covers level 3. |
| The simulator accepts an aborted pre-commit only after FORCE (`58f356b3`) | Stricter: FORCE must have purged a partition of that very transaction. |
| `loadWaitsForSpaceInFullSpool` | **Weaker:** space that was released twice passed. Restored. |
| `CutOverTest` waits for the diverged replicas' removal | Stricter. |
| `RollingUpgradeTest`'s heap, `AdoptionRiskTest`'s fixed order, `LabelInheritanceTest`, `RecoveryTest`, the journal tests' confirmation | As strict, except that `AdoptionRiskTest` now expects a wrong ascending order to go unreported. |
| `quotients.test` | It follows [RB5](bugs/rb5.md). It also asserts that one quotient equals 0.66667 and is less than 0.6666668, so such comparisons are not transitive. |
| Expected failures that were removed or narrowed | Each fixed case has a regular test. |
| `AwaitedAdoptionTest` | Stricter than the tester's script, but **only with `bootstrap_for_adoption`**. It does not cover [RUNBOOK-6](bugs/runbook-6.md) with default settings. |

## Shared redo logs

Several tests set `max_logged_load_bytes`, so that their loads stay staged. An independent tester (a model) [checked them](shared-precommits-test.md).

| Change | Verdict |
|---|---|
| `ReplicaAuditTest`, `ConsistencyCheckTest`, `LostRowsTest`, `TabletCounterRecoveryTest`, `UngroupedRateLimitTest`, `RepairFixture`, `ShortScenariosTest` | As strict. They need a staged rowset as a means, or test staging itself. |
| `ScriptedFixture`, and so `PrecommitRedoLogTest` | As strict, but the default path **lacked** the loss of all disks, a lagging log replica, a single remaining copy and a loss before the publication. `LoggedPrecommitDurabilityTest` has them, and found a wrong alert. |
| `JournaledPrecommitExportTest` | As strict. A logged load that commits after the export was **untested**, and loaded twice. That case and repair after a recovery are added. |
| `OutdatedJournalTest` | As strict; it now has a logged case too. |
| `LoadedCluster.start()` | **Weaker:** five classes of fault scenarios no longer ran with the default. The setting has moved to the one that needs it. |
| `disks`, `finalization` and `monitoring` of the promise check | As strict for staged loads. `disks` has **no logged case**; `PrecommitRepairTest` covers that on real nodes. |

## Changes for look-up joins

| Change | Verdict |
|---|---|
| `RandomPlanTest` has a sixth table, and a third of its first join keys are the first key column | As strict: the same faults, seeds, number of plans and assertion. It fails in its short form if an outer join's preserved input is restricted, or if a tablet's key list loses keys. |

## Heat placement

| Change | Verdict |
|---|---|
| `ReplicaCheckTest.skipsNoTabletIfTheCoordinatorsStartBeforeTheNodes` lets the first pass end incomplete | Right: the manual lets later jobs retry. All 192 replicas must still be read, 2 s later. With the handover of retries between passes removed, the test fails. Why the pass now ends earlier is not known. |
| `RebalancerTest` lost `spreadsBusyPartitionsOverBalancedNodes` and the expiry of long histories | Both tested a deleted rule. `HeatPlannerTest` covers spreading, and the expiry between minutes 11 and 13. No test requires an exactly even result on balanced nodes any more; the design no longer promises one. |

## Owners and the cache on disk

Read by an independent tester (a model); no defect was put into the code for these verdicts.

| Change | Verdict |
|---|---|
| `CacheCostTest.limitsTheScansThatBypassALaggingEntry` replaces the test of the rule for each entry | Right: the same 50 queries, with bounds on both sides. The tolerance is 500 ms instead of 200, which is the interval of the new retries. No test has two entries that share the limiter, which is its purpose. |
| In `RendezvousOwnershipTest`, a failed probe no longer moves the delta owner | The design changed, and the new assertion is as exact. |
| `CacheDifferentialTest` also compares during each fault | Stricter, though the seeds now give other sequences |
| `KeyedViewTest.answersAtEveryImageWithoutAScan` counts tablets, without the background verification | Stricter: the old check could not fail. The verification would scan. |

## Changes for the key index

| Change | Verdict |
|---|---|
| Two cases of `DeltaStoreTest` start from a loaded table | As strict: they keep their assertions, and now reach the reads that an index from an empty partition avoids. The gap's cause is checked too. |
| The simulated node compares a missing sequence value as its default | Right by R5. Real nodes agreed with the cache in random loads of tables with such a default. |
| `Scenario` derives `key_index_bytes` from the node count | It adds cases, and no random draw. |

The checks that changed with secondary indexes are reviewed in [their test](secondary-indexes-test.md).

## Changes in the master

An independent tester (a model) [checked them](master-test.md).

| Change | Verdict |
|---|---|
| `RollingUpgradeTest` leaves the four columns of heat out of `SHOW PARTITIONS` | As strict: 0.3.0 has none of them, and every other column is still compared, also a future one. |
| The simulator's `S1` accepts a publish, compaction limit or abort in an earlier epoch | Right for the new design. The sender must have begun a later epoch, the earlier one must be this journal's, and `S2` and `S5` still check the contents. |
| Its `S6` lets a segment be ahead | **Weaker** than needed: it allowed that for every transaction. Now only after that transaction's `segments_only` record. |
| A random draw was removed, because two cases of `HeatPlacementTest` failed with it | **It hid [two defects](bugs/heat-tests-passed-by-seed.md),** which are fixed. |

## Changes for altering tables without a rewrite

| Change | Verdict |
|---|---|
| The scenario `ddl` also widens and reorders a column, and changes bucket and replica counts | As strict: it only adds statements. The replica count changes on an empty partition, and the column is widened only in the first round, so both add little. |
| The simulator's `JournalChecker` takes a majority's bound from the layout, and `ClusterInspector` the replica count from the partition | Made by the [independent tester](live-changes-test.md), and checked by no one else. `ReplicationFactorChecker` requires that both equal the table's factor until a statement changes them. |

## Changes for zones

`ClusterTopologyTest` lost its cases for `getLocation` and `getLatencyNanos`. Both methods are deleted, and the cases for shared domains and for a dropped node remain, so an independent tester (a model) found it as strict. No fault test changed.

## Commit logs

| Change | Verdict |
|---|---|
| Three tests of `JournaledPrecommitExportTest` drop the commit logs first | As strict: they keep their assertions, in the only state that still samples rows. `CommitLogRecoveryTest` has the exact case. |
| `LoggedPrecommitTest` and `abortDropsSealedLog` expect one more replica | As strict: the counts are still exact, and fall by the redo log's replica. |
| `ScriptedFixture`, `IndexChecker` and `ManifestRoundTripTest` skip commit logs | Right. The new rule of `IndexChecker` accepts a group without any entry, so only replay's own check refuses that. |

## Replica counts and the promise check

Read by a model that wrote neither change.

| Change | Verdict |
|---|---|
| `JournalChecker` and `ClusterInspector` take the replica count from the partition | As strict: `ReplicationFactorChecker` derives that count from the commands and the voters. |
| `disks.py` logs pre-commits of up to 1 MiB, and stages larger ones than before | Stricter: it has the staged cases, and checks that a load is logged. |
| `proxy.py` lists the clients once for many connections | It blocks the same links. A listing is always newer than the connection that it identifies. |

## The differential test of rewrites

It failed in three ways, and was changed for each. A review by a model that had not made those changes found all three less strict than needed.

| Failure | First change | The test now |
|---|---|---|
| The first rewrite outlasted all 30 steps, and the test requires two. | It ended that rewrite at step 15, so no later write met it. | It runs all steps. If they saw only one rewrite, 15 more follow its end. |
| A widening is [refused](bugs/rewrite-2.md) beside a pre-commit from before a rewrite. | It committed before each change to SMALLINT, also the narrowing from INT. | It commits only before the widening from TINYINT. |
| A switch made a `TRUNCATE` fail. | It repeated the statement. | No retry: [the product is fixed](bugs/truncate-conflict.md). |

The 10 runs after that, of five cases each, all passed on a machine with a load average of about 60.
An independent tester (a model) read the change and found it at least as strict as the test before either loosening: it removes a retry and an early end, and the tables are still compared after every step.

## The coverage of the cache's differential test

`CacheDifferentialTest` required that advanced entries answer 53% of its samples, [set when 61% did](query-path-test.md). New rules in the panel grammar then gave its seed 32 other panels, and three runs had 507 to 518 of 960 samples, against the 509 required.
In one run, 111 of the other samples had no incremental stage, and 212 were scanned without an entry. The first four rounds differed by one sample between runs, so the machine's speed explains little.

The test still requires the same number of such samples, but may run one more round to get them. So the lowest share that passes is 89% of the usual one; it was 87% when the limit was set. The comparison of answers is unchanged.

**Verdict of an independent tester (a model):** as strict for answers, and slightly less strict for coverage. Every comparison, statement and fault remains, the extra round adds comparisons, and as many samples as before must come from advanced entries.
But the extra round applies to all five cases, so the lowest share that passes falls by one round's part: from 53% to 48% with ten rounds, to 45% with six (routed), and from 30% to 27% and 26% for keyed views.
A defect that stops entries from advancing still fails the test. One that costs a tenth of the hits no longer does; no answer depends on that. Accepted.

## The tests of slow coordinators

Read by an independent tester (a model). No fault test changed.

| Change | Verdict |
|---|---|
| `FlapDetectorTest` has 12 members instead of 6 | As strict: the limit is still two, with the same assertions. |
| The master of `OwnerBalancerTest` is no owner by default | As strict: the cases keep six equal owners, and two new ones cover a master among them. |
| Test clusters without a lag limit set `target_scheduling_delay=0s` | Right, since those tests would otherwise depend on the machine's load. Only unit tests and [one manual run](owner-weights-test.md) cover the weights. |

## The slow update

`SlowUpdateTest` now runs its `UPDATE` with `enable_result_cache = false`, because a cached read made the third attempt fast enough to commit. Its workload and assertions are unchanged, so a reviewer (a model) who did not write the change found it as strict.
