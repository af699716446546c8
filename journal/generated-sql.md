# Deep expressions and long lists of rows

Programs generate SQL that people do not write. Two public reports about ClickHouse (issues 86696 and 27230) applied here too.

## Lists of rows

`(id, hub) IN ((0,'h0'), ...)` was an OR of equalities, so it took rows times pairs. The engine's `in` hashes only single values.

| Option | Verdict |
|---|---|
| One `IN` for each field before the OR | Still quadratic for the rows that pass, which are all rows if the fields have few values. |
| A semi join with a table of constants | Under `NOT`, `OR` or in a select list it needs a mark join, and it prunes no partition. |
| One `IN` for each field, and one for the row encoded as text | Chosen (`RowLists`), from 16 elements. |

The lists for the fields prune partitions, and give the three-valued answer for a pair with a NULL. A wider row with a NULL still compares each
element, and so does an element that has a NULL or a column. The constants are evaluated while planning, so such a plan is cached only for the same values.

An independent tester (a model) measured 3 s for 500 pairs, 19 s for 2,000 and over 25 s for 5,000, over 300,000 rows on three cores. Afterwards,
on a shared machine with a load average of 140, the three lists took 1.0 to 4.4 s (cold), 1.0 to 1.3 s and 0.9 to 1.6 s. The old release took 8.3, 21 and 46 s
at the same time. `concat(id,'/',hub) IN (...)` of 5,000 took 0.1 to 1.1 s; the remaining gap was not profiled.

## Depth

The limits were 64 parentheses and 200 operators. Both are now 1,000, the depth that a node accepts. The planner checks that depth after it has
added conversions, and merges a chain of `IF`s into one `CASE`. Joins and set operations keep the limit of 200.

The first guess was that `-Xss16m` would suffice. It failed in three of seven tests, and in another run closed the connection. A statement runs on
a virtual thread that pauses after each CPU slice, and G1 cannot store a stack of more than half a region, so the pause itself threw
`StackOverflowError: Humongous stack chunk`.

| Option | Verdict |
|---|---|
| Skip a pause that fails | A few deep statements could then occupy all carrier threads. |
| Choose a platform thread from the text | The text shows neither the depth of a view nor, cheaply, that of a chain of operators. |
| Repeat the pass on a platform thread after that error | Chosen (`DeepRecursion`), for the recursive passes that pause: parsing, planning, cost and bucket pruning. Other statements pay nothing. |

With `-Xss16m`, no input within the limits exhausts the stack itself. An OR of 990 parenthesized terms took 1.05 s the first time and 0.03 s later,
and 1,000 nested `IF`s 0.59 and 0.13 s. Subqueries nested 900 deep were refused within 0.1 s. The machine was shared.
