# Exact values on an engine that cannot change

## The problem

Release 0.1.0 gave these answers without an error:

| Statement | Was | Is |
|---|---|---|
| `DELETE ... WHERE barcode = 340123450000000017`, on text | Also deleted `...024` | One row |
| `ROUND(1.0 / 250000.0 * 90000.00, 2)` | 0.00 | 0.36 |
| `payload->'$.tags[0]' = 'a'` | Never true | By value |
| `DELETE ... WHERE k > 0 /*!50000 AND v = 1 */` | Deleted every row | One row |
| `largeint_column = '1.4'`, found while reading the code | True for 1 | False |

The nodes' functions are frozen, so each fix is an expression over them. The engine cannot name a subexpression: an operand that a
definition uses twice is computed twice, and nesting multiplies that.

## Text against exact numbers

| Design | Outcome |
|---|---|
| Cast the text to DECIMAL(38,16) | Not built: `'1e30'` becomes NULL, and a LARGEINT does not fit. |
| Compare as DOUBLEs, and break ties in DECIMAL | Kept for `<` and `>`. As a join key, the DOUBLE would put 64 consecutive barcodes in one hash bucket. |
| For `=`, an exact key and that comparison as a residual | Built, and it passed the new tests. But the residual made a correlated equality evaluate its outer query twice, which `NondeterministicCorrelationTest` noticed. |
| For `=`, one key: the text in the other operand's type, or a value outside that type if digits would be lost | Chosen. It also serves `IN`, `<>` and `<=>`, and never fails. |

A literal is typed as the number that it spells, so `id = '5'` still seeks. The type is part of the plan cache's key; all
64-bit integers and all other words share one. Computed constants, such as `date_format(now(), '%Y%m%d')`, are converted with a check
when they are folded, and still prune.

Arithmetic on a text column stays DOUBLE, because any DECIMAL would print `'1.4' * 2` with 16 fraction digits. It fails from 2^53.

## Quotients

A wider result type would be simplest, but changes every average on every dashboard. Instead a quotient is a placeholder of its old type
around a value with at least 16 fraction digits. Arithmetic unwraps it and wraps its own result. A lone quotient compiles to the same call
as before. The cost: a quotient of sums has 22 integer digits inside an expression, not 32, and overflow is an error. That broke
`round(avg(largeint))`, so `ROUND` now divides directly to its scale. The placeholder does
not pass through a derived table.

## Errors from single rows

Date functions now guard their arguments, and give NULL. The first guard of `date_add` computed its date twice, so nested shifts
doubled at each level, and a test query exceeded the memory limit of expressions. A computed date with a constant amount is now clamped
with `least` and `nullif`, which compute it once. Constant zones are resolved once for each plan.

Other functions still fail, and filter push-down made them see rows that an inner query excludes. Holding back every such condition
above every join would turn comma joins into cross products, so only derived tables, aggregates and semi joins are barriers. The first
version missed `WHERE square > 0`, which can fail only after the projection has been substituted into it.

## Executable comments

Lexer rules for the delimiters would leave half a comment in the stored text of a view, and change the meaning of views that 0.1.0
stored. So the delimiters are replaced with spaces before tokenizing, and stored text skips that step. Real dumps then needed
`SQL_NO_CACHE` and `ALTER TABLE ... DISABLE KEYS`.

## The comparison with MariaDB

`MixedExpressionTest` generates expressions over 12 columns with extreme values, three times each with other literals. It was written
after the fixes above. In the last run of 15,000 queries (seed 3), all 13,666 that both systems answered agree.
Yardmaster refused 363 with error 1690, and MariaDB the other 971.

Every difference so far was MariaDB 10.11's, and the generator now avoids each:

| MariaDB | Exact answer |
|---|---|
| Compares text with a DECIMAL as DOUBLEs; so does `BETWEEN` with a NULL bound | The test adds casts that only MariaDB executes. |
| `-0.50 % 0.01` is not equal to 0 in a join | Equal |
| `min(-(TRUE))` is 1 | -1 |
| `x IN (subquery)` is 0 although a NULL takes part | NULL, as with its subquery optimizations off |
| `replace(s, t, NULL)` is `s` if `t` does not occur | NULL |

The generator leaves out the listed differences from MySQL, such as text that is no number. The time that the new expressions cost on
the nodes has not been measured.
