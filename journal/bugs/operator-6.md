# OPERATOR-6: a cached COUNT counted the NULLs of a NOT NULL column

Found by an independent tester (a model) of the operator's tools. After an upgrade, `COUNT(c)` and `AVG(c)` changed once they were
cached.

**Cause.** The cache used the row count for a column that is declared NOT NULL. Release 0.1.0 and recoveries can store NULL there.

**Fix.** It counts the values of every column.

**Cost.** One more counter in each group of an entry, for each such column.

**Test.** `AggregateLookupTest`. The earlier end-to-end test made its NULL through LEADS-4, which no longer works.
