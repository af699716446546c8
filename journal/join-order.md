# Join order from row counts alone

## Problem

Push-down alone leaves cross joins in TPC-H Q2, Q8 and Q9, and a join holds its right input in memory. The only statistic is
each partition's row count: nodes report no distinct counts or histograms.

## Options

| Option | Why not |
|---|---|
| Calcite's join rules | They estimate through Calcite's metadata handlers, which we had to switch off ([sql-front-end.md](sql-front-end.md)), and would need our estimates anyway. Not built. |
| Dynamic programming | An exact search gains little over guessed selectivities, and needs a greedy fallback for 64 tables anyway. Not built. |
| **Greedy: always join the pair with the smallest estimated result** | 128 tables take 0.26 s on a cold JVM. |

## The estimate

A join is assumed to follow a foreign key, so the key has as many values as the smaller table has rows before filters.
That alone misjudges Q5's `c_nationkey = s_nationkey`: at scale 1 it predicts 150,000 rows for a join that has 60 million.
So equal columns form a class, and the smallest table of the *class* (nation, 25 rows) bounds the key. The same classes copy
a filter on one column to the others, which prunes partitions on both sides of a join by date.

With scale 1 row counts, none of the 22 plans has a cross join other than with a one-row subquery. Reading them showed two
faults, both in joins whose inputs cannot be swapped:

- Q18 joined all 6 million line items before its selective `IN`. A semi join now moves below inner joins if its right input
  is no larger than the table that it filters.
- Q4 and Q22 held a whole fact table as the right input of a semi or anti join. Such an input is now reduced to its distinct
  keys first. Q21's joins also have an inequality, and still hold their rows.

These two changes were judged by their plans and were not timed separately.
