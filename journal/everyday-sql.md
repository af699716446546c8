# Doris's everyday SQL on a frozen engine

- **`LATERAL VIEW`.** Nodes cannot expand a row, and an operator on the coordinator would gather all input. The view is instead a
  join with 2,036 constant indexes, on the bit length of the row's element count. Each element scans its list again, so a list is
  limited to 1,023 elements.
- **`rand` and `uuid`** hash a seed, the call and `row_number()`. Expressions stay deterministic, so the optimizer may copy them;
  the price is that the rows pass through the coordinator.
- **Not built.** `json_set` needs scalar functions that only coordinators run. Widening a numeric column needs a rewrite (R5).
  `ADD COLUMN ... DEFAULT CURRENT_TIMESTAMP` needs a second default, which the manifest cannot carry.
- **Periods** count from 0001-01-01, as Doris's manual says. `week_floor('2023-07-13', 2)` is then July 10, although an
  example in the manual of a Doris-based service has July 3.
