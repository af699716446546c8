# Conversions: Doris's answer, MySQL's answer, or an error

## The problem

The manual listed differences from MySQL, and more were known but not listed. A listed difference is still a wrong answer
to a dashboard that moves here unchanged. Two questions had never been separated: where do MySQL and Doris disagree, and
where does Yardmaster agree with neither?

## How the cases were found

A throwaway script ran 5,349 expressions against MySQL 9.6 and a cluster: operators, casts and functions over one row with
a column of each type. 904 answers differed. Doris's manual was then read on casts, arithmetic, bit operators, `ROUND`,
`DATE_FORMAT` and `JSON_EXTRACT`. No Doris was run. Most differences were Doris's documented behavior, including both known
ones in part: a DATETIME loses its fraction as a number, and bit operators are signed. These agreed with neither system, or
not with Doris where it is explicit:

| Expression | Was | Is |
|---|---|---|
| `round(5 / 2)`, `round(avg(n))` | 2: Doris's DOUBLE quotient met MySQL's rounding of a DOUBLE | 3, as in both |
| `CAST(2.5 AS INT)`, `2.5 & 3` | 3 | 2, as in Doris |
| `date_format(t, 'yyyy-MM-dd')` | The format itself | The date |
| `ORDER BY timediff(a, b)`, `max`, `greatest` | 100 hours before 20 | By value |
| `sum(timediff(a, b))`, `time_format` from 24 hours, `time('9:30:00')` | NULL | An error; the values |
| `concat(t)`, `unix_timestamp(t)` of a DATETIME(3) | Six digits or none; no fraction | Three digits |
| `n < '1e30'`, `0 < '1e-20'` | NULL, false | True |
| `date('2024-02-29T13:05:09Z')`, `conv(-7, 10, 16)` | NULL | An error |
| `'A' = 0x41`, `X'41' + 0`, `hex(2.5)` | NULL, NULL, the text's bytes | True, 65, `2` |
| `N'abc'`, `b'101'` | The columns `n` and `b` with an alias | The string; a syntax error |

## Types that the engine lacks

The frozen engine has no TIME and no DATETIME precision. Three designs were weighed, and only the last was built.

| Design | Why not |
|---|---|
| Mark expressions in the binder | The mark is lost at every aggregate, window, union and derived table. |
| Infer the types in a pass over the finished plan | It repeats the type rules of every operator, and must rewrite sorts and aggregates over durations that are stored as text. |
| Give the binder and Calcite the types, and erase them in `PlanConverter` | Chosen. A TIME is a BIGINT of microseconds, so nodes sort, group and join it with no further code. |

A TIME has a kind that the protocol does not define. A conversion that forgets it therefore fails, and does not treat
microseconds as a number.

## Wrong guesses

- MySQL was expected to compare `time(t) > '9:00:00'` by value. It compares the texts, so 13:05 is not after 9:00.
  Yardmaster compares by value; this is a deliberate difference, and what Doris does is not known.
- The checks that turn NULL into an error are written with `coalesce`. A load rejects a row whose field fails a cast, but
  it skipped casts inside `coalesce`, so for a few commits `columns: day=date(text)` loaded NULL for bad text. No test
  noticed; reading the users of `"cast"` did. `FileFormatTest` now covers it.
- A check on a constant would have compiled a regular expression at each use of a cached plan. The constant folder now
  stops at the first value of a `coalesce`.

## Generated queries over the new types

With BOOLEAN, DOUBLE and DATETIME columns, 200,016 queries ran on 48b4e2b. Two of seed 46 differed from DuckDB and failed
the test. Both join a derived table that has `ORDER BY ... LIMIT`. On the same data, replayed from the seed, DuckDB returns
Yardmaster's rows with its optimizer off, and also with only `join_filter_pushdown` off. The test now disables that rule; the
long run was not repeated with it. One planner change followed the run: 8d62898, for IN lists with strings of more than 16
fraction digits, which the generator does not write. The independent check had found that such a list was
compared as DOUBLE and `=` exactly.

## The whole sqllogictest corpus

It takes about 1.5 ms of CPU for each of its 5,722,122 queries, and shared a busy 8-core VM, so it ran in three parts. No answer was wrong.

| Commit | Files | Queries |
|---|---|---|
| 96057c8, before these changes | 161 | 1,512,069 |
| 40f864b | 138 | 1,373,038 |
| 48b4e2b | 323 | 2,837,015 |

The first part was not repeated. Following Doris has a visible cost: 10 of the 13 dialect differences are
`CAST(a / b AS SIGNED)`, which MySQL rounds.

## Left as it is

[docs/sql.md](../docs/sql.md) lists the limits of the types. Apart from those, `makedate` takes a two-digit year literally,
times before 1970 are negative and not 0 or NULL, `EXTRACT(HOUR ...)` of a negative TIME has no sign, and a DATE is compared
with a string column as a DATETIME. A stored `SUM` wraps around at 64 or 128 bits inside the nodes, where no coordinator
can see it.
