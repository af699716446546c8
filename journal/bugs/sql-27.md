# SQL-27: a shifted date expression had six fraction digits

**Found by** an independent tester (a model) of queries.

**Symptom.** `unix_timestamp(date(t) + INTERVAL 9 HOUR)` was 1706691600.000000.

**Cause.** The result took its digits from the range check around the operand, whose type declares none.

**Fix.** They are read from the operand itself.

**Test.** `arguments.test`.
