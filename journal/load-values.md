# One set of rules for loaded values

## The problem

Each route into a table converted values in its own way. In 0.1.0:

| Input | Result |
|---|---|
| `columns: x,id=abs(x)` with 340123450000000017 | 340123450000000000, through a DOUBLE |
| `note=if(kg>max_kg,'over','ok')` with 900 and 1000 | `over`, compared as text |
| JSON `true` with `where: active=true` | The row was unselected. |
| `5 / 2` into an INT | An error in `VALUES`, 2 in `UPDATE`; `5.0 / 2` gave 3 there |
| `2026-03-05T10:00:00Z` | Loaded into a DATETIME, but refused by `date()`, `CAST` and `WHERE` |

`FieldMappingTest` has 61 such loads, and 47 failed before the change. Most of the other 14 guard behavior that a simpler
design would have broken. [docs/values.md](../docs/values.md) has the resulting rules.

## What fits a column

| Rule | Verdict |
|---|---|
| Everything must be exact | Breaks `INSERT ... SELECT avg(kg)`, which was documented, and refuses `now()` for a DATE. |
| Everything is rounded or truncated, as in MySQL | A file of times would silently merge its rows in a DATE key. Doris also stores 2.5 as 2 and MySQL as 3. |
| Input must be exact, and computed values are rounded | Chosen; `ColumnValues` implements it for every route. |

## The type of a field in an expression

The last two designs were built.

| Design | Verdict |
|---|---|
| Give a field the type of the column with its name | `concat('P', id)` loses the zeros of 007, so a key made by `md5(concat(...))` would change at the upgrade. `if(seen='', ...)` becomes an error. Placeholders stay wrong. |
| Infer each field's type from the batch | A row's result would depend on its neighbors. |
| Arbitrary-precision functions for loads only | No limit on digits, but a second implementation of arithmetic, and constants are folded to DOUBLE before it could apply. |
| Keep the text, and insert casts where an operator needs a number or date | Chosen first (`FieldTyping`), because the planner needed no mode for loads. It rewrote the syntax tree, so it had to know each spelling of an operator and guess which operands were fields. Its patches caused [WRITES-38](bugs/writes-38.md). |
| Keep the text, and give it a SQL type in the planner | Chosen (`FieldType`, `FieldCoercions`). The limit is DECIMAL(38,18). |

The coercions see a call after the planner has expanded it, so `BETWEEN`, `CASE x WHEN`, `NVL` and row comparisons need no code of their own.
A function that returns new text returns a plain STRING, so no rule for fields can reach it. `trim` passes the type on. `replace` does not, because
`replace(day,'-','')>='202406'` would be the same bug again. A derived field keeps the type of its expression.

A comparison repeats each operand seven times, to try three numeric types. Nested `NULLIF`s multiplied that, so they now share one `CASE`.
Queries do not get that rewrite, because the inner `NULLIF` may be a group key.

Exact arithmetic costs some time. A load of 200,000 rows with `price=x*3` took 955, 272 and 239 ms, alternating with
495, 187 and 198 ms for `cast(x as double)*3` (a busy 8-core VM; the first pair includes JIT compilation).

JSON booleans became 1 and 0, as in Doris. That alone would have silently broken `delete: gone='true'`, which worked in
0.1.0, and left CSV's `true` unequal to `TRUE`. So a comparison accepts both spellings.

## Rejecting one row

The engine fails a whole batch. `HeaderExpression` bisects a failed batch, so good batches pay nothing. Strict mode's
checks became part of the expression, which replaced a second mechanism that evaluated each cast again. When every row
fails, 10,000 rows took 541 and 476 ms, and 100,000 took 3,014 ms.

## Offsets in queries

Nodes cannot parse an offset, and the planner's conversions have no session. A slot for the zone would have had to be
passed to every conversion. Instead the plan holds a placeholder, which the constant folder replaces at each execution: by
a constant for a literal, so partitions are still pruned, and by `regexp_extract` and `convert_tz` for a column. The first
version hid from the size limits that the replacement repeats its argument, so nested casts could have grown exponentially.

## Raw 0x1E and 0x1F delimiters

Turning off Netty's value validation was assumed to allow them. Its decoder separately refuses a value that starts with
what Java calls white space, and `HttpServerCodec` is final. `RequestDecoder` masks that byte. Handling `HEAD`, the pipeline
limit and closing after ambiguous framing moved out of the codec with it.

## The differential test

The first long run of `ValueRouteTest` (seed 1, 160 values for each of nine types) differed from MariaDB 10.11 in five ways:

| Difference | Outcome |
|---|---|
| `INSERT` stored the literal 007 in a VARCHAR as `007`, and `UPDATE` as `7` | Fixed |
| `2.5e0` into an integer is 3, and 2 in MariaDB | Kept: `5 / 2` is a DOUBLE here, and must give MariaDB's 3. |
| The test sent `7756.0e0` as a DECIMAL parameter, but to MariaDB as a DOUBLE | The generator now quotes exponents, which also removes the previous case. |
| A DOUBLE keeps the sign of -0 | Kept; the test treats it as 0. |
| MariaDB's `convert_tz` returns a time of 1969 unchanged | The generator stays within 1971 to 2037. |

Seed 2 with 64 values then had no difference. The test has no BOOLEAN, FLOAT, LARGEINT or JSON column yet.

Of 72 variants of one CSV file, as spreadsheets and people write them, 35 loaded the same rows and 29 were refused with a
message. Six were changed on purpose, and two have spaces around text, which are data.
