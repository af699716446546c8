# After a restart, panels of one shape scanned although their entries were on disk

**Found by** [an independent tester (a model)](../cache-runs-test.md), before a release.

**Symptom.** Eight panels differed only in the divisor of `GROUP BY amount DIV N`. After SIGTERM and a start, two were restored, and six scanned 2 million rows once each. Commit 205645f4 restored all eight.

**Cause.** `SpeculationLimiter` allows two unused builds for each plan shape, and a restore starts as a build. A new process knows of no hit and no scan.

**Fix.** An entry that can be restored is not speculative.

**Test.** `CacheRestartTest.restoresManyViewsOfOnePlanShapeWithoutAScan` scanned 144 tablets before the fix.
