# Checking SQL against other systems

## Queries

Run a long test with `bin/mvn verify -Plong -Dtest=NAME -Dsurefire.failIfNoSpecifiedTests=false`.

| Test | What it does | Result |
|---|---|---|
| `GeneratedQueryTest` | Compares generated queries over all three key models with DuckDB 1.5.6, through JDBC, while loads change the tables | Caches on: all 100,008 queries agree. Caches off: 99,999 of 100,008 agree, and 9 are refused by the limit on operators. |
| `MixedExpressionTest` | Compares expressions over mixed types and extreme values with MariaDB 10.11 | See [the journal](exact-values.md) |
| `SqlLogicCorpusTest` | Runs the records of the sqllogictest corpus that apply to MySQL, through JDBC | 5,721,135 of 5,722,122 queries pass (99.98%), and none is wrong |
| `MutatedQueryTest` | Fuzzes the parser and planner with mutated queries | 300,000 mutations give a plan or a user error |
| `PlannerBenchmarkTest` | Measures planning | See [Planning time](#planning-time) |

The generator ran with `-Dyardmaster.queryCount=12500`, and `-Dyardmaster.seed` 41 to 48 with caches and 51 to 58 without.
Queries that DuckDB cannot run (1.5%) are not counted. [DuckDB has errors of its own](subquery-decorrelation.md), so
the test disables its `join_filter_pushdown`, and accepts its answer to an equivalent query for at most 1% of the queries (12 in
these runs). Any other difference fails the test. So does any error but the refusals for nondeterminism and for the limit on
operators (at most 0.1%).

The corpus runs had every query of all 622 files; [the journal](conversions.md) names their commits.
Tables are created without indexes, and FLOAT columns as DOUBLE. These queries do not pass:

| Queries | Reason |
|---|---|
| 889 | Refused: a column is neither grouped nor aggregated. |
| 82 | Not run: their data needs triggers, `REPLACE`, a UNIQUE constraint, or `UPDATE` of a table without a unique key. |
| 3 | Refused: a column name is ambiguous. |
| 13 | Dialect difference: as in Doris, `/` of integers is a DOUBLE, and `CAST` truncates it. They pass with `DIV`. |

## Stored values

`ValueRouteTest` sends generated values of nine types through nine ways to store them and five ways to match them, and
compares each result with MariaDB's. CI uses 16 values for each type. For a longer run:

```sh
bin/mvn verify -pl :acceptance -am -Dtest=ValueRouteTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dyardmaster.seed=2 -Dyardmaster.valueCount=160
```

## Planning time

CPU time from text to plan, in microseconds: the median and range of five rounds on one thread of a busy 32-core VM.

| Query | Not cached | Cached |
|---|---|---|
| Look-up by key and date | 95 (89-117) | 3.4 (2.7-4.2) |
| Group-by over a date range | 235 (199-250) | 7.9 (4.9-8.3) |
| Top-N | 117 (91-125) | 4.8 (2.9-5.1) |
| Join of three tables | 337 (322-398) | 6.4 (4.1-7.0) |
