# SQL-7: `group_concat(x ORDER BY 1)` was not sorted

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** It returned `9,10,2`.

**Cause.** The position was bound as a constant.

**Fix.** The tree builder replaces it with the argument at that position, or fails with error 1054.

**Test.** `binding.test`.
