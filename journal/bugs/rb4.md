# RB4: date functions differed from MySQL and Doris

**Found by** a review of the project's own records.

**Symptom.** `makedate(24, 1)` was in the year 24, Unix times before 1970 were negative, and `EXTRACT(HOUR ...)` of a negative TIME had no
sign.

**Cause.** They were the engine's results.

**Fix.** They follow MySQL: the year 2024, 0 from `unix_timestamp` and NULL from `from_unixtime`, and a signed field. Three points are
unchanged and now in docs/sql.md: a DATE is compared with text as a DATETIME, weeks count from a Monday, and mode `increase` of
`window_funnel` skips a row with an equal time. No Doris was run.

**Cost.** `unix_timestamp(t)` loses times before 1970; with a zone as its second argument it keeps them.

**Test.** `arguments.test`. One example of `expressions.txt` expected the negative time, and now passes a zone.
