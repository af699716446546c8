# An independent test of how a load's bytes become rows

An independent tester (a model) read the [new readers and the parallel conversion](load-parsing.md), the HTTP layer and the typing of fields, and aimed at what looked weak.
Each case ran on one coordinator with a heap of 768 MiB and one node, on a machine shared with builds. Release 0.3.0 was the reference.

## Found and fixed

| Find | Record |
|---|---|
| A stall after a failed attempt ended the repetition of a Kafka load. Expressions on workers ignored the timeout. | [parallel-conversion](bugs/parallel-conversion.md) |
| Long headers exhausted the heap, or took quadratic time. | [long-load-headers](bugs/long-load-headers.md) |
| A stalled load kept about 8 MB without a reservation. After the fix, the twenty loads of that case leave 30 MB of byte arrays in the process, instead of 175 MB. | [stalled-load-buffers](bugs/stalled-load-buffers.md) |
| Five kinds of valid bodies were refused. | [needless-load-refusals](bugs/needless-load-refusals.md) |

None was a wrong value from a parser. Three came from a bound that had been implicit and was removed: one thread for each load, 32 KiB of headers, and rows that stayed reserved while a load stalled.

## What held

These ran after the fixes.

| Test | Result |
|---|---|
| 160,000 random rows (18 to 28 MB) as quoted CSV, gzip CSV, JSON and JSON by line, with three stalls, `columns`, `where`, rejected rows, repeated keys, 25-digit decimals and 14 tablets | Every stored value and both counts matched a model, and no memory stayed reserved. |
| 616 expressions of two fields or constants on five rows, in both releases | 96 differ. `greatest` keeps a field's spelling and skips empty ones, `IN` compares as `=` does, and `day=7` is false while `day<7` fails the load. |
| 2,000 columns, each with a path and an expression | Loads in 2.6 s. |
| 8,192 items in `columns`: a chain of copies, constants, and a header row | 0.9 s, 3.1 s and 0.1 s |
| Six concurrent loads with a `where` of 38 KB, and of 65 KB | They load; they are refused as too complex. |
| 18 scripts for earlier bugs of input and memory | All pass. |

Only read, without a find: the word-at-a-time scanning at buffer ends, `CanonicalText`, `BucketEncoder`, the release of retained HTTP buffers, and hyphenated headers.
Not tried: a failover or replica move during a large load, forwarding between coordinators, TLS, and the speed of loads after these fixes.

## Refusals that remain

Both are in the manual, and both refuse input that release 0.3.0 loaded.

- `skip_lines` cannot resume a file, or skip a header such as `Country,2024` above one numeric column. No header overrides that.
- `split_part(url,'?',1)` from a Java client needs `'\?'`.

## Tests that the authors changed

Each is as strict as before for the behavior that is now specified, with two gaps.

- The refusal of `partial-columns` was removed without a test that the spelling takes effect. `IgnoredInputTest` now has one.
- `ExpressionLimitTest` now nests its branches through `trim`. The plain chain of 60 `IF`s with large strings is now admitted, and that test does not run it on a node.

## Wrong guesses

The first test of the timeout passed without the fix, twice: it had a sum of 400 terms in strict mode, and its load probably timed out before the costly rows.
The model test first failed for CSV; it passed once its rejected rows had no line breaks, which fits the documented rule for records that may have absorbed rows.
