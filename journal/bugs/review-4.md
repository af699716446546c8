# REVIEW-4: `/api/query` and prepared statements tokenized without a reservation

**Found by** an independent tester (a model) of the source code.

**Symptom.** 200 concurrent INSERTs of 200 KB on `/api/query`, or 26 executions of a prepared INSERT of 800 KB, exited the coordinator.

**Cause.** Only the length of a MySQL packet was reserved in `statement_text`.

**Fix.** `TextMemory` reserves for all three routes. HTTP reserves before it reads the body. A prepared execution counts the statement's
text. The other callers of the tokenizer read views, which reserve `parse_trees`, or headers of at most 32 KiB.

**Cost.** Such statements can wait, as long ones in `COM_QUERY` do. A packet above 16 KiB also reserves for the longest prepared statement
of its connection.

**Test.** `HeapExhaustionTest.boundsMemoryOfHttpStatements` and `boundsMemoryOfPreparedStatements`. The second was not seen failing; the
tester's script for it failed before the fix and passes now.
