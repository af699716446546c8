# The SQL front end

## Problem

Dashboards written for Doris must give the same answers here. That takes a parser for the dialect, MySQL's rules for names
and types, and an optimizer, and we would rather write none of them.

## Parser

| Option | Parse time, look-up / join (µs) | What it lacks |
|---|---|---|
| Calcite 1.42 | 30 / 140 | `DIV`, `&&`, `@@x`, backslash escapes, columns named `date` or `time`. It reads a column named `user` as the function. |
| Druid 1.2.28 | 4 / 12 | Its Doris dialect lacks `DIV` and `SEPARATOR`; its MySQL dialect has no Doris statement. |
| JSqlParser 5.4 | 59 / 185 | Doris's DDL. |
| **Own ANTLR grammar** | 7 / 28 (a SELECT-only prototype) | |

Any library would have needed a fork and a translator, so we wrote the grammar. An identifier is defined as any word
*except* the reserved ones, so a new statement cannot take a column name away.

ANTLR's defaults are unsafe for untrusted text. Each of these was found by a test of large input:

| Input | Before | Fix |
|---|---|---|
| 20,000 nested `CASE` behind `((SELECT` | 14 s of look-ahead, then a stack overflow | Depth is checked on the tokens, and uncached look-ahead steps are counted. The worst input that we know is now refused after 3 s on an overloaded machine. |
| An open string with 300,000 `\'` | Over 8 s: the lexer rescanned the rest at each quote | A token for the open string: 4 ms. |

The generated parser's prediction cache is also static and unbounded, so we replace it at 20,000 states.

## Calcite's validator or our own binder

The design was to build `SqlNode`s and let Calcite validate them. The preliminary study had already listed what that
gets wrong for MySQL: `5/2` is 2, `2147483647 + 1` is negative, a DATE compared with `'2024-01-01 10:00:00'` loses the time,
CASE pads strings, and folding a date literal compiles Java (2-7 ms a query). Each has an override, but every operator would
still need a second typing rule to match the engine's, and a missed default would be a silent wrong answer.

We did not build that variant. The binder types each expression once, in the engine's terms, and builds `RelNode`s
directly. Calcite sees only AND, OR, NOT and comparisons. Functions are opaque operators and constants are dynamic
parameters, so it has nothing to evaluate. Most MySQL functions are one line of SQL in `derived-functions.txt`.

| Query | Calcite's parser, validator and rules, in the study (µs) | Ours, with join ordering (µs) |
|---|---|---|
| Look-up | 130 | 95 |
| Group-by | 510 | 235 |
| Top-N | 370 | 117 |
| Three-way join | 870 | 337 |

The queries are of the same kinds but not the same, and neither are the machines, so this shows only that nothing was lost.

## What Calcite still does, and what went wrong

It provides the algebra, predicate push-down, outer join simplification, OR factoring and column pruning.
[Decorrelation](subquery-decorrelation.md) and [join order](join-order.md) are ours.

- Wrong guess: that a builder configuration in the planner's context reaches the rules. Each rule has its own factory, so
  the simplifier ran anyway. 63 of the first 501 generated queries failed.
- With that fixed, 9 of 6,000 still failed: building an aggregate asks whether its keys are unique, which runs the
  simplifier again and indexes out of bounds on a mark join. All such questions now get the answer "unknown".
- Reading the push-down rule showed that it rewrites `a = x AND a = y`, which is wrong under a three-valued mark join. That
  step is overridden.
- The mutation fuzzer found two crashes in column pruning, both when no column of an operator is used.
- Pushing a filter into a union of 999 tables took 5.2 s. `HepPlanner`'s large-plan mode takes 0.34 s.

Calcite costs start-up time: the warm-up queries take 1.5 s of CPU, after which a first look-up takes 19 ms.

## What the long runs found

The first runs, 164,000 generated queries and 815,000 from sqllogictest, exposed one wrong answer, and it was not in the
planner: `COUNT(*)` beside a DISTINCT aggregate was NULL over no rows, because of how partial aggregates were merged.
[docs/sql.md](../docs/sql.md) has the runs after the fix.

The generator has no BOOLEAN, DOUBLE or DATETIME columns, and uses no string as a number. Rereading the
conversions found three silent errors there: `flag > -1` was rewritten to `flag >= TRUE`, and `flags & 0x10` and
`TIME_TO_SEC(TIMEDIFF(a, b))` were NULL. Implicit conversions remain the least tested part.

A later comparison of 427 expressions over BOOLEAN, DOUBLE, DATE, DATETIME, DECIMAL and string columns with MariaDB found
differences in invalid values, fractional seconds, the rounding of ties and the types of temporal results.
[conversions.md](conversions.md) has what came of them.
