# Unread listings of statements exhausted the heap

- **Found by** an independent tester (a model), as a user without a global privilege.
- **Symptom.** After 5,940 long statements of different shapes, 99 connections sent `SELECT * FROM information_schema.statement_activity` and read nothing. The coordinator, with a heap of 1 GB, exited with `OutOfMemoryError`.
  300 connections that read their results did no harm.
- **Cause.** The replies of the coordinators were reserved only while they were awaited, and always as 2 MB each. The rows stayed on the heap until the client had read them. `SHOW PROCESSLIST` and the other activity tables share that code.
- **Fix.** `ParseTreeMemory.fetchReserved` corrects the reservation to the replies' size, and keeps it until the statement ends. Administrators still reserve nothing, so that they can find the statements that hold the memory.
- **Test.** `ParseTreeMemoryTest`, which is new with the method. With the fix, the same script left 108 MB on the heap with 300 connections, and queries of tables still ran.
- **Remains.** Such clients can fill `retained_parse_trees`. Other listings of users, and long statements other than queries, then wait for it or get a retryable error.
