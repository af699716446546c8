# Cached medians and join groups had the wrong sign of zero

Found by an independent tester (a model) of the [cached panels](../panels-test.md), before any release. The median of one -0 and 49,999 zeros was -0 with the cache, and 0 without.
Over a join with a large dimension, a group whose only fact had -0 showed 0.

**Cause.** -0 and 0 are one key, which keeps the sign of its first row. Percentiles count values by key, and a join merges the keys of facts that later move to other groups.

**Fix.** A percentile of zero is always positive. A join whose facts are grouped by a floating-point value is no `ViewJoin`, as was already so for the dimension.

**Tests.** `FloatSumTest.returnsTheMedianOfAScanIfTheFirstZeroIsNegative`, `DimensionJoinTest.leavesOtherJoinsToTheNodes`.
