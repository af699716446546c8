# SQL-1: `ndv` as a window function counted rows

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `ndv(hub) OVER ()` was 4 for four rows of two hubs.

**Cause.** `WindowResolver` dropped the DISTINCT through which `ndv` is defined.

**Fix.** It passes the flag on; the executor already supported it.

**Cost.** Each distinct frame is read whole, so a running `ndv` is quadratic in its partition.

**Test.** `binding.test`.
