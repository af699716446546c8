# Design decisions

One file per decision, with its options, numbers and wrong guesses. G1 to G29 name the performance goals, and S1 to S15 the
safety rules; [rules-and-goals.md](rules-and-goals.md) lists both. [bugs/](bugs) has one file for each bug, by its id,
and [open-bugs.md](open-bugs.md) lists what remains of them.

## Foundations

- [The main job and the target](main-job-and-target.md)
- [One master, with the data path kept off it](single-master.md)
- [A storage protocol of our own](own-protocol.md)
- [Freezing the storage protocol](protocol-freeze.md)
- [The baseline](baseline.md)
- [A journaled feature level](feature-level.md)
- [Serving only from feature level 3](minimum-feature-level.md)
- [One commit record, with preconditions that replay decides](commit-record.md)
- [One runner for long work](jobs.md)
- [Ownership and the topology](topology.md)
- [Comparing the coordinators' metadata](metadata-digest.md)
- [Catching up when a snapshot copy outlasts the log](snapshot-catch-up.md)
- [Stored row counts and sizes](partition-statistics.md)
- [Widening a column without a rewrite](widened-columns.md)
- [Changing the replica count](replica-count-changes.md)
- [Rewriting a table while it is loaded](rewrites.md)

## Storage node and engine

- [What the nodes' functions mean](function-semantics.md)
- [An engine that is fast under C1](engine-design.md)
- [One log for the node's state and data](node-storage.md)
- [Who syncs and who replies on a node](node-threads.md)
- [Which rowsets the node merges](node-compaction.md)
- [Folding runs in the node's scans](node-scans.md)
- [The one change to the frozen node](node-data-loss.md)

## Journal and master

- [The identity of a journal](journal-identity.md)
- [The Raft library, and what it took to trust it](raft-library.md)
- [What we assumed of SOFAJRaft, RocksDB, Netty and the MySQL protocol](library-assumptions.md)
- [Where the time of a failover goes](failover-time.md)
- [What each failover change gains by itself](failover-changes.md)
- [A coordinator that returns, and one that leaves](coordinator-restart.md)
- [Transport: length-prefixed frames, and one connection per traffic class](transport.md)
- [A voter that returns with an empty, old or damaged disk](voter-amnesia.md)
- [What a commit and a visible record carry](commit-evidence.md)
- [A version counter for each tablet](tablet-counters.md)
- [A label index that never pauses replay](label-index.md)
- [Labels that outlive their rows](label-lifecycle.md)
- [Metadata at a million tablets and 50 million labels](metadata-scale.md)
- [Placement: fewer nodes per partition](placement.md)
- [Placement follows heat](heat-placement.md)
- [Zones, and faults under production traffic](zones.md)
- [The master's work follows change, not size](master-background-work.md)
- [Limits on replicas, the recycle bin and the catalog](catalog-limits.md)
- [Repair as one loop per tablet](repair-loop.md)
- [Repairing a pre-committed load](precommit-durability.md)
- [Do the tests of the reported faults fail without their fixes?](reported-faults.md)
- [Two-phase loads that share versions](shared-two-phase-loads.md)
- [Overlapping read barriers](read-barrier.md)
- [Draining nodes, and whether a stop is safe](maintenance.md)
- [Settings that change without a restart](live-settings.md)
- [Finding the slow node, table or statement](diagnosis.md)
- [Remembering a diverged replica](diverged-replicas.md)
- [Adopting a live tier](adoption.md)

## Loads

- [Reading loads: threads, parsers and ambiguous files](load-input.md)
- [One set of rules for loaded values](load-values.md)
- [Group commit that keeps labels](group-commit.md)
- [Where a load's time goes](load-latency.md)
- [The timeline of a load](load-timeline.md)
- [Loads that depend on stored rows](stored-row-lookups.md)
- [Repeating the Kafka connector's loads](kafka-connector.md)
- [The version budget](version-budget.md) (replaced)
- [What the limit on concurrent groups gains](concurrency-limit.md) (replaced)
- [One version rate limiter](version-rate-limiter.md)
- [Sixty thousand loads a minute, for ten minutes](sustained-rate.md)
- [Load shapes that the benchmark lacked](load-shapes.md)
- [UPDATE without lost updates](update-conflicts.md)
- [From a body's bytes to each tablet's columns](load-parsing.md)
- [Large groups, overlapping groups, and who groups](large-groups.md)
- [Loads wait for memory](load-memory.md)
- [From encoded rows to the replicas](write-window.md)
- [Where production traffic spends its time](production-bottlenecks.md)
- [Production traffic at full scale](full-scale-writes.md)
- [Two-phase loads of real size share a redo log](shared-precommits.md)
- [Commit logs: proof on the nodes that a pre-commit has committed](commit-logs.md)
- [Where the time of a checkpoint goes](checkpoints.md)
- [The CPU time of a loaded row](write-cpu.md)
- [Small loads against release 0.3.0](small-load-latency.md)
- [Routine Load](routine-load.md)
- [Transactions over several tables](explicit-transactions.md)

## SQL and queries

- [Distributed plans: assume the cheap case, restart when it is wrong](distributed-plans.md)
- [Join order from row counts alone](join-order.md)
- [The cost of a look-up](look-up-path.md)
- [The cost of a cached panel](panel-path.md)
- [The MySQL front end: one virtual thread per connection, and memory counted in tokens](mysql-front-end.md)
- [Salted hashes with a login protocol that has no salt](password-storage.md)
- [A plan cache for changing literals](plan-cache.md)
- [Cache entries: which exist, who builds them and who waits](cache-entries.md)
- [Cache misses: their causes, and recovery from an empty cache](cache-misses.md)
- [Replica choice, retries and hedging](replica-choice.md)
- [Queries that can stop a storage node](fragment-limits.md)
- [An independent search for requests that stop the main job](overload-search.md)
- [The first result cache](result-cache.md) (replaced)
- [Views: what a cache entry holds, and how it follows changes](views.md)
- [The scans that remain: ranges, cores and panel shapes](remaining-scans.md)
- [Deltas: the exact change between two versions of a partition](deltas.md)
- [The SQL front end](sql-front-end.md)
- [Queries larger than one coordinator's memory](spilling.md)
- [Replacing partitions without losing a load](partition-replacement.md)
- [Failed loads and query profiles](incidents.md)
- [Doris's everyday SQL on a frozen engine](everyday-sql.md)
- [Decorrelating subqueries](subquery-decorrelation.md)
- [Conversions: Doris's answer, MySQL's answer, or an error](conversions.md)
- [Exact values on an engine that cannot change](exact-values.md)
- [Statements at the customer's catalog size, and at ten times their usual input](statements-at-scale.md)
- [What each query optimization gains by itself](query-optimizations.md)
- [Query shapes that the benchmark lacked](query-shapes.md)
- [One owner for memory, queues and CPU time](admission.md)
- [Loads and dashboards beside heavy neighbors](heavy-neighbors.md)
- [Cheap requests beside costly ones](cheap-requests.md)
- [The cache's own costs](cache-costs.md)
- [Deep expressions and long lists of rows](generated-sql.md)
- [The key index](key-index.md)
- [Keyed views](keyed-views.md)
- [Joins with large dimensions that change](dimension-joins.md)
- [Floating-point sums of updated rows](exact-float-sums.md)
- [Small gaps in the rules for views](panel-rewrites.md)
- [The cost of building a view of top rows](top-rows-builds.md)
- [What EXPLAIN promises about a refresh](explain-cache-modes.md)
- [Merging the runs of a view by rank](run-merges.md)
- [Look-up joins](look-up-joins.md)
- [Key filters](key-filters.md)
- [Secondary indexes](secondary-indexes.md)
- [Owners of cached queries](query-owners.md)
- [The cache after an overload](cache-overload.md)
- [The result cache on disk](cache-on-disk.md)
- [What BI queries cost the coordinators](bi-costs.md)
- [The CPU time of dashboards](dashboard-cpu.md)
- [Floods of costly queries](query-floods.md)
- [Slow and saturated coordinators](slow-coordinators.md)

## Testing

- [Checking real answers under concurrent loads](history-checker.md)
- [The performance of release 0.1.0](performance-0.1.0.md)
- [Alternating runs against release 0.1.0](release-comparison.md)
- [A benchmark with a day's rows](large-data-benchmark.md)
- [Checking SQL against other systems](sql-tests.md)
- [A deterministic simulator](simulator.md)
- [Faults on real processes](fault-harness.md)
- [The target profile and power loss, on real machines](target-profile.md)
- [Soaks with random faults](soak.md)
- [Checking the corrections at scale](verification-of-corrections.md)
- [An independent check of the promises](promise-check.md)
- [A review of the checks that were changed after a failure](loosened-checks.md)
- [Production traffic, and how to check it without its rows](production-traffic.md)
- [Running the tests in parallel](parallel-tests.md)
- Independent tests of [the write path](write-path-test.md), [load input](load-input-test.md), [the query path](query-path-test.md) and [jobs](jobs-test.md)
- Independent tests of [shared redo logs](shared-precommits-test.md), [heat placement](placement-test.md), [the key index](key-index-test.md), [keyed views](keyed-test.md), [cached panels](panels-test.md), [look-ups](look-up-test.md) and [indexes](secondary-indexes-test.md)
- Independent tests of [the master](master-test.md), [zones](zones-test.md), [owners and the cache on disk](cache-owners-test.md), [transactions and commit logs](commits-test.md), [Routine Load](routine-load-test.md), [changes without a rewrite](live-changes-test.md) and [rewrites](rewrites-test.md)
- Independent tests of [shared index entries](shared-entries-test.md), [cache runs](cache-runs-test.md), [owners' weights](owner-weights-test.md), [table swaps](table-swap-test.md) and [maintenance, settings and diagnosis](operations-test.md)
- [The promise check of all features together](combined-check.md)
- [Long tests, seeds, the soak and the archive of release 0.4.0](final-verification.md)
- [Alternating runs against release 0.3.0](comparison-0.3.0.md)
- [Production traffic on many machines](many-machines.md)
- [The goals at full size on one machine](goals-on-one-machine.md)
