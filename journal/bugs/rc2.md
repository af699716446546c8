# RC2: a search of one stored string in another outlived its query

**Found by** the developers, and shown by an independent tester (a model) of overload and resource limits.

**Symptom.** `body LIKE pattern` on one row with 1 MB and 500 KB timed out, and kept a core of all three replicas' nodes busy.

**Cause.** The estimate assumes stored strings of 512 bytes, and a node cannot interrupt a search.

**Fix.** Unless one argument is a short constant, `ExpressionGuards` adds a check to the search that a node runs. It fails the query if the
product of the two lengths exceeds 2^34, which is 16 KiB in 1 MiB.

**Cost.** Such a search is refused even if its values would have let it end quickly. A computed pattern is evaluated twice.

**Test.** `ExpressionLimitTest.refusesExcessiveQuery` and `HeapExhaustionTest.endsStringSearchWithItsQuery`.

**Remaining.** This is a partial fix. A search just below the limit takes seconds for each row. Regular expressions over long stored
strings, and searches whose pattern comes from another such search, have no check. Plans below 8 MiB and the expressions of loads still take
no share of `expression_memory`, and each coordinator has its own.
