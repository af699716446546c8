# Decorrelating subqueries

## Problem

Storage nodes run joins but no subqueries, so each correlated subquery must become a join. The plan was to use one of
Calcite 1.42's two decorrelators.

## What we measured

We ran 144 queries through Calcite's JDBC driver and DuckDB, on three tables of 14 rows with NULLs: six uses (`EXISTS`,
`NOT IN`, `> ALL` and so on) of eight subquery bodies with three correlations.

| Decorrelator | Answers that differ | Cause, in the plans that we read |
|---|---|---|
| `RelDecorrelator` | 15 | A wrong plan: `b IN (SELECT max(b) ... WHERE u.a < t.a)` is FALSE instead of NULL when no row matches. |
| `TopDownGeneralDecorrelator` | 18 | Not the decorrelator. The two plans that we read were right, and Calcite's own mark join executed them wrongly. |

So the count alone would have rejected the second for the wrong reason. Reading its source, and 17 more queries, found real
faults:

- `WHERE u.a = t.a AND u.b = t.a` loses one of the equalities, which is a wrong answer.
- A correlated subquery inside another can stay correlated, and we could not run it.

Its constructor is private, so neither can be overridden. The preliminary study had also found that both decorrelators
take TPC-H Q21 from 6 scans to 19.

## Decision

We decorrelate while binding, innermost subquery first, in the package `planner.subquery`.

1. `Decorrelator` pulls correlated predicates up into the join condition, through filters and projections, and through
   aggregates if they are equalities. This covers all of TPC-H, and Q21 keeps its 6 scans.
2. Otherwise `DomainPushDown` joins the distinct outer values in below the correlation and carries them upward. This works
   for every operator, and costs a second evaluation of the outer table.

Two cases need care. An aggregate over no rows still has a row, so the subquery's expression is evaluated above the outer
join with `COUNT` as 0. And under a mark join a correlated predicate must be two-valued, or a row that it excludes turns
FALSE into NULL.

The second evaluation must see the same outer values as the first. A `LIMIT` without a total order could choose other rows,
so the domain is taken without it. That is not possible if the value is an aggregate or window result over such a `LIMIT`,
or a floating-point sum. The subquery could then miss an outer row, which is a silent wrong answer. The options were:

- Evaluate the outer query once and share its rows. This is correct for every query, but plans are trees, and the executor
  has no shared operator. Not built.
- **Refuse the query.** `DeterminismAnalyzer` tracks, for each column and for the set of rows, what can make it differ, and
  the error names that cause. It knows no unique keys, so it also refuses some deterministic queries.

Its first version refused 9 of 1,002 generated queries, all deterministic. A correlated `ORDER BY 1 LIMIT 1` becomes a
`ROW_NUMBER` whose ties affect only unused columns, and a selected sort key was computed again from its operands. With both
handled, it refuses none of the first 4,002.

We assumed that surplus values in the domain do no harm. A review found that they do: the check for several rows of a scalar
subquery ran for each of them, so a valid query failed if a `LIMIT` or a semi join had removed the offending outer row. The check
now runs above the join with the outer query. It is still too early in a scalar subquery that lies inside another subquery.

## The reference can be wrong too

Two generated queries differed from DuckDB 1.5.6, both with ROLLUP in a correlated subquery over no rows. DuckDB returns the
total row when the outer value is written as a literal, and loses it when it is correlated, unless the result is a COUNT.
Our first probe used COUNT and so cleared DuckDB wrongly. A third, from the default seed, has a window over an aggregate of
no rows in a correlated derived table.

A separate review derived the results by hand, from the rule that an empty grouping set has one row for any input. All
three are in `queries.test`. For an outer row that matches nothing:

| Subquery | By hand | Yardmaster | DuckDB, literal | DuckDB, correlated |
|---|---|---|---|---|
| Maximum of `grouping(a)` over `ROLLUP (a)` | 1 | 1 | 1 | NULL |
| Sum of `grouping(a, b)` over `CUBE (a, b)` | 3 | 3 | 3 | NULL |
| Sum of `count(*) OVER (ORDER BY sum(a))` | 1 | 1 | 1 | NULL |

So DuckDB is wrong in both cases, and so was the test: it omitted the first shape, and failed on the second and on the
documented limit on operators. It now generates both shapes, with the same seed. When the answers differ, DuckDB runs an
equivalent text whose total rows are a `SELECT` without `FROM`, and our answer must equal that one exactly. Such cases (3 of
the first 4,002) and documented refusals are printed and bounded. The second evaluation is still DuckDB's, so an error that
both databases share stays undetected.
