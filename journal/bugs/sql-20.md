# SQL-20: SHOW CREATE VIEW printed two minus signs as a comment

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** An older view with `n --id` was restored from its dump as `n`, or failed with error 1064.

**Cause.** Since the fix of SQL-14, `--` starts a comment in a client's text, but not in a stored view. `ViewPrinter` copied the two tokens.

**Fix.** It puts a space between them.

**Test.** `ViewPrinterTest.separatesAdjacentMinusSigns`. It was not seen failing; the tester's script showed the bug.
