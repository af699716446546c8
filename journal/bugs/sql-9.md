# SQL-9: a quoted period or a format gave NULL

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `minute_floor(t, '15')` and `unix_timestamp(text, '%Y-%m-%d')` were NULL for every row.

**Cause.** Text was always taken for an origin, or for a zone.

**Fix.** The value decides, for a column in each row: a number of under 8 digits is a period, and text with `%` a format. The amount of an
INTERVAL is always the period. The zones `EST`, `MST` and `HST`, which Java omits, are known; `PST` is in no tz database and stays NULL.

**Cost.** A cached plan is valid for only one value of such an argument.

**Test.** `arguments.test`.
