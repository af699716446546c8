# A new order of columns changed what a view's names meant

Found by an independent tester (a model) of [the changes without a rewrite](../live-changes-test.md), before any release.

- **Cause.** A view stores its text. With `CREATE VIEW v (x, y, z) AS SELECT * FROM t`, `y` became another column after `ALTER TABLE t ORDER BY (...)`.
- **Fix.** `ColumnOrderCheck` refuses a new order while a view names the table and has a `*`. It reads tokens, so it also refuses some harmless cases.
- **Rejected.** Expanding `*` at `CREATE VIEW`: the manual promises that it follows added columns, and stored views would keep the defect.
- **Remains.** As in earlier releases, dropping one column and adding another shifts such names, and so does a swap with a table of another order.
- **Test.** `tables.test` failed before the fix.
