# SQL-23: stricter rules of the binder broke stored views

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** After an upgrade, a view with `group_concat(id ORDER BY 2)`, or with `FROM t WHERE EXISTS (SELECT 1 FROM u T WHERE t.q = 2)`,
failed with error 1054. `from_second`, `from_millisecond` and `from_microsecond` gave NULL before 1970.

**Cause.** The check of positions ignored that text was stored. Since [SQL-16](sql-16.md), a table with a qualifier's exact spelling hid the
others even if it lacked the column. The three functions were defined by `from_unixtime`, which now follows MySQL.

**Fix.** In stored text, a position outside the arguments is a constant again. A qualifier ignores case unless a table of its spelling has
the column. The three functions take negative numbers. SHOW CREATE VIEW prints such a position as NULL, and quotes an alias such as `anti`
before JOIN, so that a dump of these views restores.

**Cost.** SHOW CREATE VIEW parses more views. A stored view whose answer was wrong gets the corrected meaning: a valid position sorts, and
if both `t` and `T` have the column, the exact spelling wins.

**Test.** `binding.test` and `ViewPrinterTest.rewritesFormsThatOnlyStoredTextMayHave`. Only the qualifier's case was seen failing.
