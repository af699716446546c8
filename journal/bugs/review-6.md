# REVIEW-6: a long query whose client did not read blocked all long statements

**Found by** an independent tester (a model) of the source code.

**Symptom.** Beside one unread query of 1.6 MB, another user's query of 20 KB waited 30 s and failed with error 1041.

**Cause.** A command kept 64 times its length of `statement_text`, up to all of it, until the next packet.

**Fix.** A query shrinks its permit to what its text and tokens take, and moves that to `unread_results` before its first row. The nodes
really hold a plan while its client reads, so `expression_memory` stays reserved; instead, each user can always hold an eighth of it.

**Cost.** A long query is rejected before its first row if its user's unread results are at their limit.

**Test.** `HeapExhaustionTest.admitsStatementBesideUnreadLongQuery`. The guarantee in `expression_memory` has no test of its own.

**Remaining.** A long statement other than a query, and a query that precedes one in the same command, keep the full permit while they run.
No fix was tried: only a query's syntax tree has a reservation of its own, so the permit must cover that of any other statement.
