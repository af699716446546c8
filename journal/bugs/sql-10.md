# SQL-10: `month_ceil` could precede its input

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `month_ceil('2024-02-29 12:00:00', 1, '2023-12-31')` was 2024-02-29, and `day_ceil('9999-12-31 23:59:59')` failed.

**Cause.** `timestampdiff` does not clamp the day of a month as `date_add` does, and the bounds had no range check.

**Fix.** Months, quarters and years are counted by the calendar. A bound outside the years 0000 to 9999 is NULL, also for `date_trunc` to a
week and for a CAST that rounds. Partition pruning sees through the new check.

**Cost.** One or two comparisons for each row.

**Test.** `arguments.test`.
