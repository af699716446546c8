# Scans of whole rows stopped storage nodes

- **Found by** a run on 1,008 nodes of 448 MiB, in which four exited with `OutOfMemoryError` under rows of 150 columns. That run left no heap dump,
  so the cause below is the one that reproduces the symptom, and is not proven for it.
- **Reproduction.** Three coordinators, three nodes of 448 MiB, and a UNIQUE table of 150 columns and 4 buckets, with about 200 rowsets of 50 rows in each tablet.
  Then `SELECT * FROM t WHERE customer_id = ? AND amount < 20`, all at once, on a shared machine:

  | Concurrent queries | 8 | 48 | 150 | 150, with the fix |
  |---|---|---|---|---|
  | A node's highest heap after a full collection | 74 MiB | 343 MiB | **All nodes exited** | 89 MiB |

- **Cause.** Without a seek, a node merges all rowsets of a UNIQUE or AGGREGATE tablet before it applies the predicate. It decodes a part of each, with one object for each
  column, and then copies those rows twice. That is about 20 MB for each fragment. The node counts only the decoded arrays, and only after the batch.
  The coordinators saw small queries: each reads a few thousand rows and returns one.
- **Wrong guess.** The writes were suspected first. In these runs loads alone never caused a full collection, since a node stops reading a connection at `max_inflight_bytes`.
- **Fix.** `MergeMemory` estimates 160 KiB for each scanned column, and less for a tiny tablet. Fragments above 4 MiB queue for each node, within `query_max_fragment_memory_bytes`.
  Key look-ups do not wait. A lower `memory_limit_bytes` would not help, because the node checks it after the allocation. The `expression_memory` queue is
  one for all nodes, and would have allowed five such queries for a whole cluster.
- **Cost.** In the last run, on six busy cores, 54 queries were answered, and 96 got a retryable `Overloaded` at their queue's timeout.
- **Test.** `MergeMemoryTest`.
- **Remains.** Each coordinator has its own queue, so the default is safe for three. The fragments of a shuffle wait for each other and take no permit,
  and neither does a fragment whose client has stopped reading. The estimate was calibrated at 200 rowsets, and a tablet can have 1,000.
  The same large run saw two nodes close their connections for a single look-up. One query alone stopped no node here; two nodes that were already nearly full would explain it.
