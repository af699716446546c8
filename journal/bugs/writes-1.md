# WRITES-1, STRESS-1: delete predicates exhausted the nodes' heaps

**Found by** two independent testers (models), of the write path and of overload.

**Symptom.** One DELETE of 10,000 ids on 3,650 tablets exited every node. Two DELETEs of 2,000 strings on 960 tablets did so again after each restart.

**Cause.** Every tablet got the whole predicate. A node keeps a parsed copy for each replica until a merge from version 1, which an idle
replica never gets, and copies all of them several times for each checkpoint. Nothing bounded one statement, or their sum.

**Fix.** Each node has a budget, `max_delete_predicate_bytes_per_node`.

1. A predicate that takes at most 1/32 of it is stored as before, while half of the budget is free.
2. Any other DELETE first reads its matches (`PredicateNarrower`). A tablet without one gets nothing, and the others only their own values of
   the longest IN list. The commit requires the versions that were read. After a conflict, a partition is read again if that was fast, and
   otherwise gets the whole predicate, so that a large partition under continuous loads does not starve the statement.
3. At feature level 3, replay sums the bytes of each tablet, in at most four entries for a partition, so the bound survives a failover.
4. When the budget is short, the statement asks the nodes for their first rowsets, and journals which predicates they have merged.
5. If it still does not fit, a UNIQUE table uses delete markers. Other tables get an error that names the partitions to overwrite.

The reports alone cannot give the sum: a merge above version 1 mixes predicates and rows in one rowset. A full merge cannot be ordered
either, and deleting everything and loading the rest again would take two versions.

**Cost.** A large DELETE scans its partitions one after the other, and can conflict with loads. The format has a new field in commits and
snapshots, and a new command. The estimate is deliberately high, so some DELETEs that a node would have survived are refused.

**What remains.**

- Below level 3 only single and concurrent statements are bounded. Predicates from before the level was raised, an adoption or a recovery are not counted.
- Statements that run at once on different coordinators do not see each other, and repair can move replicas onto a node at its limit.
  No fix was tried: `PredicateBudget` keeps reservations in one coordinator's memory, and the master's repair does not read it.
- An idle partition's share is freed only by overwriting it.

**Test.** `DeletePredicateLimitTest`.
