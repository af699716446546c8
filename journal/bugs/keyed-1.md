# KEYED-1: a keyed view missed the NULL key of a dimension

**Found by** an independent tester (a model), by reading `KeyedSources`.

**Symptom.** `s LEFT JOIN e ON s.k = e.k LEFT JOIN d ON e.h <=> d.h`, grouped by a column of `d`. After a row with a NULL key was inserted into `d`,
200 rows stayed in their old group, and later loads kept the error. The scan was right.

**Cause.** An index of `e.h` finds the keys that refer to a changed row of `d`. The NULLs that the first left join adds are in no row of `e`.

**Fix.** A null-safe join with a dimension has no index, so a change of the dimension builds the outer views again from memory.

**Test.** `KeyedViewTest.followsTheNullKeyOfADimensionAboveALeftJoin`.
