# A new order of columns changed what a view's names meant

Found by an independent tester (a model) of [the changes without a rewrite](../live-changes-test.md), before any release.

- **Cause.** A view stores its text. With `CREATE VIEW v (x, y, z) AS SELECT * FROM t`, `y` became another column after `ALTER TABLE t ORDER BY (...)`.
- **Fix.** `ColumnOrderCheck` refuses a new order while a view names the table and has a `*`. It reads tokens, so it also refuses some harmless cases.
- **Rejected.** Expanding `*` at `CREATE VIEW`: the manual promises that it follows added columns, and stored views would keep the defect.
- **Test.** `tables.test` failed before the fix.

## Other changes that shift the positions

Dropping one column and adding another did the same, as in earlier releases, and so did a swap or a rename that gave the name to a table of another order.
Besides a view's column list, it affected those of derived tables and common table expressions, set operations, and ordinals.

| Option | Verdict |
|---|---|
| Refuse the DDL, as for a new order | It would refuse `DROP COLUMN` beside any `SELECT *`, and miss a table that is dropped and created again. Kept only for views without pairs. |
| Store the query's column names, and select by name | Gives an answer instead of an error, but covers only the outermost list. |
| Store each expansion of `*` | A `UNION` would no longer follow a column that both tables gain. |
| **Store the pairs of names that are matched by position** | Chosen (`PositionalColumns`). A query fails at any other pair, whichever DDL caused it. Equal names in a set operation need no pair, and a column's former names count. |

An independent tester (a model) then got [wrong rows](../table-swap-test.md) from views of level 3 with a union, an ordinal or an inner view, and at both levels from `(id, a, b) IN (SELECT * FROM t)`.
The planner now has pairs for `IN` too. For a view without pairs, `PositionalStars` finds out from the parse tree whether a `*` is taken by position, and `ColumnOrderCheck` follows inner views and refuses the DDL.
Recording the pairs when the level is raised would refuse nothing, but needs a planner for every stored view outside any session, and would not cover level 3 or an adoption.

- **Remains.** At level 3, a new last column and the reuse of a name are not refused, as in earlier releases: without the remedy of level 4, that would stop programs that rebuild their tables.
  A pair has no table name, so two joined columns of one name are not told apart. A column that is renamed below a set operation or in an inner view's list fails the view, although it has not moved.
- **Test.** `view-positions.test` failed before the fix. `ColumnOrderCheckTest` covers the views without pairs.
