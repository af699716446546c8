# CACHE-6: a cached plan had the column names of another query

**Found by** an independent tester (a model) of the caches.

**Symptom.** `SELECT north * .5` returned a column named `north * 0.5`.

**Cause.** The plan cache's key had the value of a literal, while a column's name has its text.

**Fix.** The key also has the text of each literal that the plan depends on.

**Cost.** Two spellings of such a literal have a plan each.

**Test.** `PlanCacheTest.namesColumnsByTheSpellingOfTheirOwnLiterals`.
