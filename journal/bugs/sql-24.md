# SQL-24: LIMIT 0 over a shared relation failed

**Found by** an independent tester (a model) of clients and SQL.

**Symptom.** Error 1105 for `LIMIT 0` over a CTE or view with a DOUBLE sum that is referenced twice.

**Cause.** The optimizer removed every reference, and `SharedRelations` then optimized a definition without columns.

**Fix.** A relation without references is skipped.

**Test.** `repeated-relations.test`.
