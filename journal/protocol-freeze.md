# Freezing the storage protocol

The draft of the specification was prose. Turning it into `.proto` files, and asking of each rule what a test would
assert, exposed places where two implementations could differ. They had to be settled before any node or coordinator
code existed, because neither the text nor the node may change afterwards.

The test for a resolution: it may say what a node does in a case that the draft left open, but it may not remove a cost.
Full reports, one version per transaction, a rowset on every tablet of a touched partition, the rowset limit and the
compaction rates are untouched.

## Contradictions

| Rules | Conflict | Resolution | Why |
|---|---|---|---|
| P1, P3 | A replica without a staged rowset answers `OK` (P1), but the version belongs to another transaction (P3). | `VERSION_CONFLICT`, staged or not. | `OK` with a high enough `contiguous_version` is the evidence for visibility, and here it would be false. |
| W1, W2 | A repeated sequence is acknowledged, but `OK` to `last` promises STAGED. | `last` on a repeated sequence of an OPEN rowset is `INVALID_ARGUMENT`. | The promise of W2 is what a commit rests on. |
| O5, section 7 | One status per item, but the publish reply lists replicas and a request holds several transactions. | One entry per replica: its final state and its first refusal. | The reply stays as large as the draft made it, and is no more informative. |
| C3, section 1 | A clone skips rowsets that arrived meanwhile, but a copied rowset `[5, 8]` cannot be split when only 6 arrived, and live rowsets never overlap. | The copied rowset replaces the arrived one. | The alternative fails the clone under exactly the load that it must converge under. |
| N2, transport research | "Does not delay" taken literally needs a thread hand-off for every call, measured at 228 against 146 microseconds of CPU. | A node may finish a call before reading the next frame, for 200 ms at most. | A bound can be tested, and zero cannot. It is weaker for the coordinator, not stronger. |
| R3, R4 | A type list with one DECIMAL, but "fixed-width values". | 8 bytes up to precision 18, else 16. | The bucket hash (W7) depends on the width. |

## Gaps

| Rule | Open question | Resolution |
|---|---|---|
| N1 | Statuses of a refused `Hello`; a silent client. | `UNSUPPORTED_VERSION`, `UNAUTHENTICATED`; closed after 10 s. |
| N3 | Does a node close idle connections? | Only those that it opened. |
| N4 | A reply that exceeds the frame limit. | A read gets `INVALID_ARGUMENT`, an order `INTERNAL_ERROR` (outcome unknown). |
| H4 | Ids or an epoch of 0. | Invalid, so that 0 can mean "not assigned". |
| H6 | Order of H6 and O1; ids in reads of a new node. | H6 first. `GetReplicas` and `GetCounters` do not check an id that is 0. |
| O5 | Item statuses of aborts and limits. | None, because no such item can be refused. |
| R1 | Is version 1 a rowset? A repeated create with another schema? | An empty rowset that counts. The repeat succeeds and changes nothing, since value columns may have been added between the two (R5). |
| R4 | Equal sequence values; NULL in folds and keys. | The later row wins; SUM, MIN and MAX ignore NULL; NULL keys are equal. |
| R5 | Column order in a write; a missing column in a fold. | Keys first; the default takes part in the fold. |
| R6 | The sequence value after a delete marker. | Kept, or a partial write would let an older row back in. |
| W1 | A new sequence on a STAGED rowset. | `INVALID_ARGUMENT`. |
| W4 | A duplicate while the disk is full. | Acknowledged (O3). |
| W5 | Rows and a predicate in one rowset; delete markers. | A predicate is alone in its rowset, and removes markers too. |
| P1 | Versions 0 and 1. | The request is invalid. |
| P4 | The limit after the last replica is dropped. | Forgotten. |
| P6 | When do the inputs stop counting? Over what interval does the rate hold? | At the end of the merge; on average. |
| C1, C4 | Whose fault is a clone's `CORRUPT_REPLICA` or `REPLICA_NOT_FOUND`? | The destination's. The source's faults are `SOURCE_UNAVAILABLE`, except `VERSION_NOT_FOUND`. |
| Section 8 | The form of `FetchRowsets`. | Checksummed chunks of an opaque stream, since only nodes call it. |
| T2 | The connection that carries a report. | The node opens it, with `Hello` first. |
| T3 | When is damage found? | On reading. There is no scrub. |
| Section 10 | `GetReplicas` of a tablet that is not held. | Left out. |
| Section 10 | The benchmark compares rowsets compacted with rowsets published, but only the first had a counter. | Both have one. |

## Considered and left out

Each of these would have simplified the coordinator, which is why the protocol lacks it: an incremental or paced report;
a publish that creates the missing empty rowsets; a compaction limit carried by the publish; `max_rowset_count` or the
rates in `NodeInfo`; a node that remembers aborts and drops; replication of a write from node to node.
