# RC1, RE1: one GROUP BY over wide strings exited small nodes

**Found by** the developers, and shown by an independent tester (a model) of overload and resource limits.

**Symptom.** With 16 nodes from `cluster start`, keys of 900 bytes in 200,000 rows exited three nodes.

**Cause.** `cluster start` gave the nodes 128 MiB, but left the limit of a fragment at 170 MiB and that of expressions at 128 MiB. Both
assume 1 GiB.

**Fix.** `NodeHeapLimits` derives these limits, and that of delete predicates, from the nodes' effective `-Xmx`. The limit of expressions
became the setting `query_max_expression_memory_bytes` for that.

**Cost.** On small nodes such queries now fail with error 1037 at 21 MiB.

**Test.** `ClusterDirectoryTest.choosesLimitsThatSuitTheHeapOfTheNodes` and `HeapExhaustionTest.boundsMemoryOfWideGroupKeys`. The latter now
sets the heap with a node option of the cluster, not through the environment, which `cluster start` cannot see.

**Remaining.** The frozen protocol does not report a node's heap, so other deployments with small nodes, and local clusters that were
created earlier, need the three settings. By arithmetic, several fragments that fill a node's pool and copy their buffers at the same moment
can still exhaust it; no run has shown that.
`NodeLimitKnownIssuesTest.protectsSmallNodesWithTheDefaultLimit` is expected to fail.
