# STRESS-2: results on `/api/query` took 100 times their size, in no budget

**Found by** an independent tester (a model) of overload and resource limits.

**Symptom.** 24 concurrent queries with a million one-byte rows each exited the coordinator.

**Cause.** The route limited the encoded size, but kept a JSON tree with several objects for each row.

**Fix.** It keeps the rows as JSON text, and reserves that in `queries` and `unread_results` until the socket has taken the reply.

**Cost.** Under overload such a request gets HTTP 503.

**Test.** `HeapExhaustionTest.boundsMemoryOfHttpResults`.
