# Statements at the customer's catalog size, and at ten times their usual input

## Method

One coordinator and one node held 300 tables of 30 columns, 100 views, 14,400 partitions and 180,000 tablets with one
replica each. A throwaway script sent each statement 5 or 20 times through PyMySQL, or once if it took over 8 s. The table has
the lowest CPU time of the coordinator's connection threads, in milliseconds. The 8-core VM had a load average of 30 to 80
and the JVM was not warm, so only differences of several times mean anything.

| Statement | Before | After |
|---|---|---|
| `INSERT` of 5,000 and 50,000 rows with `DATE '...'` and `year(now())` | 2,891; **280,064** | 167; 1,186 |
| `INSERT` of 5,000 and 50,000 rows of plain literals | 31; 193 | 33; 136 |
| `information_schema.columns` of one table, by `=` and by `LIKE` | **161; 143** | 4-7; 7-9 |
| `information_schema.partitions` and `tables` of one table | 38; 12 | 3-5; 3 |
| All of `columns` (11,710 rows) and `partitions` | 138; 43 | 283-448; 47-63 |
| `SHOW TABLES`, `TABLE STATUS`, `COLUMNS`, `CREATE TABLE`, `PARTITIONS`, `TABLETS`, `TABLET`, `BACKENDS` | 0.6-9 | |
| `SHOW DATA`, which asks for every replica | 96 | |
| `CREATE TABLE` of 576 tablets, `ADD COLUMN`, `TRUNCATE`, `DROP` | 2-3 | |
| 200 and 2,000 columns: `CREATE TABLE`; planning a SELECT that names all; an `INSERT` that does | 5, 56; 6, 68; 4, 42 | |
| `IN` list of 5,000 and 50,000 | 9; 176 | 13; 130 |
| Planning 200 and 2,000 `OR` terms; `CASE` branches | 21, 91; 10, 39 | |
| Planning 6 and 60 tables: inner joins; left joins; correlated subqueries | 14, 108; 10, 114; 13, 34 | |
| Planning a union of 30 and 300 tables | 8; 55 | |

The whole of `columns` does the same work as before. It probably looks slower because it had been warmed up by the 40
single-table queries, which no longer compute it; that was not checked.

`DatabaseMetaData` was timed only afterwards, as wall time in milliseconds:

| Call | MySQL Connector/J | MariaDB Connector/J |
|---|---|---|
| `getTables` | 15 | 73 |
| `getColumns` of one table | 35 | 33 |
| `getColumns` of all 402 | 2,311, with one `SHOW` for each | 308 |
| `getPrimaryKeys`; `getImportedKeys` | 1; 3 | 13; 6 |

## Quadratic parsing

The first guess was the evaluation of `now()` for each row. Thread dumps showed the parser. `DATE '2024-01-01'` is also
the column `date` with a string as its alias. ANTLR's SLL mode ignores the enclosing rule, so both readings survive `), (`
and it looks ahead to the end of the statement, from every row. Those steps are cached, and the limit counted only the
others. `_binary '...'` and `'a' 'b'` have the same ambiguity.

The tokenizer now gives the token before such a string a type of its own. Cached steps are limited to 256 for each token,
so another ambiguity would be refused quickly. That limit is how the test found `'a' 'b'`.

## `information_schema`

Every query computed the whole table, and for `columns` that plans every view. A tool that reflects 300 tables one by one
did so 300 times. A virtual table now computes its rows after the filters have been pushed down, and asks them whether a
database or table name can match. The engine evaluates the conditions, so `LIKE`, `IN` and `lower(table_name)` need no
code. A cache of the rows was not built: they depend on the user's privileges.
