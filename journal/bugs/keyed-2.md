# KEYED-2: a keyed view of long strings crashed the coordinator

**Found by** an independent tester (a model), by reading `HashRun`.

**Symptom.** A join that filters 60,000 strings of 22 kB, with three distinct values, ended a coordinator with a heap of 1 GiB by an
`OutOfMemoryError` once the query recurred. With the cache off the query got a node's `MEMORY_LIMIT`, and the coordinator went on.

**Cause.** The arrangement was small, because of its dictionaries. But merges, passes and reads were sized by rows, and copied each row's string without a
reservation: up to 740 MB for one segment.

**Fix.** Segments, small merges and the steps of a pass are sized by their decoded bytes. `ReadLimit` reserves the copies of all strings that a read selects.
The view now takes 38 MB with its other table, and a refresh 13 ms.

**Test.** `ArrangementTest.mergesAndReadsALongRepeatedStringWithinTheMemoryLimit`.
