# An index on the sequence column missed a row

Found by an independent tester (a model) of the [secondary indexes](../secondary-indexes-test.md), before any release. Delete a row of a UNIQUE table, create an index on its sequence column,
and send a partial update of that key without the column. A scan then returned the row with its old sequence value, and a query for that value returned nothing.

**Cause.** A write that omits the indexed column writes no entry, because the row keeps a value that has one, or gets the default. The sequence column is the exception: a deleted row keeps it (R6),
and no scan returns that row, so the build had written no entry. The rebuilds after a recovery or a missed version had the same gap.

**Fix.** A clause on the sequence column has no effect, with a warning. Treating each such update as a missed version would have kept the index, but rebuilt the partition for as long as the updates continue.

**Test.** `IndexTest.findsTheSequenceValueThatAPartialUpdateOfADeletedRowKeeps`.
