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

We decorrelate while binding, innermost subquery first, in two classes.

1. `Decorrelator` pulls correlated predicates up into the join condition, through filters and projections, and through
   aggregates if they are equalities. This covers all of TPC-H, and Q21 keeps its 6 scans.
2. Otherwise `DomainPushDown` joins the distinct outer values in below the correlation and carries them upward. This works
   for every operator, and costs a second evaluation of the outer table.

Two cases need care. An aggregate over no rows still has a row, so the subquery's expression is evaluated above the outer
join with `COUNT` as 0. And under a mark join a correlated predicate must be two-valued, or a row that it excludes turns
FALSE into NULL.

The second evaluation must see the same outer values as the first. A `LIMIT` without a total order could choose other rows,
so the domain is taken without it. That is not possible if the value is an aggregate or window result over such a `LIMIT`,
or a floating-point sum; with a correlation other than an equality, the subquery can then miss an outer row.

## The reference can be wrong too

Two generated queries differed from DuckDB 1.5.6, both with ROLLUP in a correlated subquery over no rows. DuckDB returns the
total row when the outer value is written as a literal, and loses it when it is correlated, unless the result is a COUNT.
Our first probe used COUNT and so cleared DuckDB wrongly. The generator now avoids this shape, and `queries.test` covers it.

A third, from the default seed, counts the rows of a correlated derived table that aggregates no rows. DuckDB gives 1 with
the outer value as a literal, as we do, and 0 with the correlation. The generator still produces it.
