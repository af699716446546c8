# SQL-21: `unix_timestamp` with a zone column had six fraction digits

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** `concat('k', unix_timestamp(seen, zone))` was `k1704067200.000000`.

**Cause.** Since the fix of SQL-9, the second argument can be a format in any row, and `str_to_date` gave that alternative six digits.

**Fix.** The parsed time is truncated to the fraction digits of the first argument, so both alternatives have one type.

**Test.** `arguments.test`. It was not seen failing; the tester's script showed the bug.
