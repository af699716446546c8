# KEYED-3: slow readers of large keyed answers crashed the coordinator

**Found by** an independent tester (a model), by reading `KeyedReader`.

**Symptom.** Clients read the first row of an answer with 56,000 groups and then paused. With 128 of them, a coordinator with a heap of 1 GiB ended with an
`OutOfMemoryError`. With the cache off it refused the excess queries.

**Cause.** The answer's memory was released once it was computed, although the query keeps the rows until it is closed.

**Fix.** Answers over 64 KiB stay reserved until then. If that would leave less than half of the queries' memory, the query scans, under the usual limits.
Of 400 such clients, 54 now get their result, and the others the same errors as without the cache.

**Test.** `KeyedViewTest.reservesALargeAnswerUntilItsQueryIsClosed`.
