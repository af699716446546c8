# Doris's everyday SQL on a frozen engine

## LATERAL VIEW

Nodes cannot expand a row. To keep the work on them, the first version joined each row with 2,036 constant indexes, and selected
one element for each. That read the list again for every element, and the limit of 1,023 elements did not make it harmless. An
operator on the coordinator replaced it. CPU seconds of all processes, one run of `StatementScaleTest` each:

| Input | Join on the nodes | Operator on the coordinator |
|---|---|---|
| 1,000 strings of 1,000 elements | 97 | 0.10 |
| The same as JSON | 93 | 0.66 |
| 1 million strings of 5 elements | 3.7 | 0.87 |
| The same as JSON | 14 | 4.5 |

The price is that one thread expands all rows, where many nodes shared the join. A list of fixed length is still a join. Choosing by
the lists' lengths was rejected: they are known only during the query, which cannot restart after its first row.

## Other forms

- **`rand` and `uuid`** hash a seed, the call and `row_number()`. Expressions stay deterministic, so the optimizer may copy them;
  the price is that the rows pass through the coordinator.
- **`json_set` and its family** are the only scalar functions that nodes lack, and an operator that calls one runs on the coordinator.
  Nodes could set a member by appending a duplicate key, but not remove one. 3,000 random calls gave MariaDB 10.11's results.
- **`window_funnel`** follows only the latest chain of each length, in one pass; Doris's source follows every chain. A test compares the
  two. In mode `increase`, that source ends a chain at an event with an equal time, whereas Yardmaster skips the event.
- **`ADD COLUMN ... DEFAULT CURRENT_TIMESTAMP`** stores the statement's time as the default that nodes know; loads write their own.
  DDL cannot express both, so version 2 of the manifest has `added_times`, and the statement needs a final cut-over.
- **Widening a numeric column** is refused, because a column's definition never changes (R5). Reading `coalesce(new, old)` of two
  columns is wrong once a partial update sets the new one to NULL.
- **dbt** was not run. conda-forge has dbt-core, but no adapter for Doris or MySQL. `dbt.test` follows the macros of the adapter in
  Doris's repository, and needed no change in the product.
- **Periods** count from 0001-01-01, as Doris's manual says. `week_floor('2023-07-13', 2)` is then July 10, although an
  example in the manual of a Doris-based service has July 3.
