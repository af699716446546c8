# RC2: a search of one stored string in another outlived its query

**Found by** the developers, and shown by an independent tester (a model) of overload and resource limits.

**Symptom.** `body LIKE pattern` on one row with 1 MB and 500 KB timed out, and kept a core of all three replicas' nodes busy.

**Cause.** The estimate assumes stored strings of 512 bytes, and a node cannot interrupt a search.

**Fix.** Unless one argument is a short constant, `ExpressionGuards` adds a check to the search that a node runs. It fails the query if the
product of the two lengths exceeds 2^34, which is 16 KiB in 1 MiB.

**Cost.** Such a search is refused even if its values would have let it end quickly. A computed pattern is evaluated twice.

**Test.** `ExpressionLimitTest.refusesExcessiveQuery` and `HeapExhaustionTest.endsStringSearchWithItsQuery`.

**Second fix.** Searches that no check on a node can bound run on the coordinator: a regular expression of over 1,024 states, a
`regexp_replace` whose pattern may read the rest of the text for each match, such as `a(.*b)?`, and a search for the result of another
search. There, `RegexpDryRun` first runs such a regular expression interruptibly, so that it ends with its query. A limit on lengths would
have refused ordinary patterns over long texts. The rows of these queries pass through one coordinator, and a long text is searched twice.
`InterruptibleFunctionsTest` shows it.

**Remaining.** The frozen node finishes its current batch after a timeout. A worst-case search just below the limits takes seconds for each
MiB, and a query can have many: `NodeLimitKnownIssuesTest.endsSearchesBelowTheLimitWithTheirQuery` is expected to fail. On a coordinator, a
regular expression can outlive its query by the length of its dry run.
Plans below 8 MiB and the expressions of loads take no share of `expression_memory`, and each
coordinator has its own; no run has shown an exit from that.
