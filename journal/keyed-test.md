# An independent test of keyed views

An independent tester (a model) read the code of [keyed views](keyed-views.md) and ran real clusters on a shared machine. All three bugs came from reading, and each
was then shown on the unchanged programs.

| Attempt | Result |
|---|---|
| A second SQL generator: up to three nested shapes and near misses (`rn = 2`, `rn < 1.5`, `NULLS FIRST`, `<=>`, residuals, right joins, `IS NULL` of other columns, bounds on expressions, -0), six pairs of key types, loads and deletes | 14,191 comparisons of 2,840 panels, 95% of them maintained. No wrong row; three errors differed, as described below. |
| About 60 queries by hand: overflows, scalar subqueries, unusual aggregates, swapped and truncated tables, answers that are joined again, key filters, a user with rights on a view only | [KEYED-1](bugs/keyed-1.md) |
| Nine readers on three coordinators beside three writers, with invariants for whole and acknowledged loads. Partitions were added, dropped, recovered and truncated, columns added, dropped and widened, a table dropped and recovered; one coordinator was paused and one killed. | 32,685 queries; all 983 samples were maintained. No violation. |
| One key with 700,000 rows, a NULL key with 1.2 million, and 3,000 rows on both sides of a join | Right answers. The first refreshes in 0.1 to 0.3 s, like its scan, and the others scan. `EXPLAIN` said `incremental` for all. |
| Long strings; slow readers; loads of 9 MB beside 60 readers of 20 views | [KEYED-2](bugs/keyed-2.md), [KEYED-3](bugs/keyed-3.md); nothing |
| After the fixes, with the new verification: 8,800 more generated comparisons, 25,503 concurrent queries, and `keyedAnswersEqualScans` under load | No difference and no false alert. The test passed with 11 seeds; 8 more were stopped by a time limit after 4 or 5 of their 8 rounds. |

## Errors can differ

A view applies a table's filter after the join, so `e.v * 1000 > 5` does not overflow for a row of `e` without a match, while the scan fails. The manual already leaves
that order open, and the row is in no answer, so this is documented and not changed. Keeping such filters at their tables would make a view for each literal, and end
sliding bounds such as `seconds * 1000 >= X`. The opposite never occurred, since any error of a view ends in a scan.

## Additions

- **Verification.** `KeyedVerifier` compares a random arrangement with a scan, and a random outer view with a new pass. The first uses an additive checksum, because
  a second arrangement would double the memory. It shares the rate and the alert of the other checks. It cannot find a wrong rewrite of the SQL.
- **`cache=costly`** after five misses in a row, since only the data shows skewed keys and too many groups.

## Remaining

- A view with a very frequent key is `incremental` although its refresh costs as much as a scan.
- An error in one outer view, such as an overflow in a row that its query filters out, drops all outer views of that plan, and their queries scan for a while.
- The join's order is part of the view. When the estimates of two tables of similar size change places, the outer views are built again.
