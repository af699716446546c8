# An engine that is fast under C1

Three hundred nodes on one machine run with the C1 compiler only. They must still scan 20 million rows a second per
core, and most of their fragments read a few dozen rows, so setting one up must cost microseconds. The second demand
rules out generating code per query. The first rules out an interface call per value, which C1 does not inline.

## Layout

The usual design has a vector class per physical type, and so a copy of every selection, join and sort loop for each.
Here every value is one 64-bit slot: a string is an offset and a length in a shared array, and a DECIMAL gets high words
only when some value needs them. Accessors are final, and selecting strings copies none. The price is up to eight times
the memory for narrow types, which is why encoded batches can be decoded 2,048 rows at a time. The per-type design was
not built.

A derived batch computes a column on first use, in place of a selection vector that every operator would have to know.
Rows with a NULL argument are removed before a kernel runs, so no kernel tests for NULL.

## Measurements

`GroupByBenchmark` and a scratch loop over each part, in thread CPU time, C1, on an 8-core VM at a load average of 23
to 45. Unchanged parts varied by a factor of two between runs, so only the large differences mean anything.

| Step | Part, ns a row | Group-by, million rows/s (INT key; STRING key) |
|---|---|---|
| First version: probe and compare row by row | key look-up 31 (INT), 65 (short STRING), 86 (16 bytes) | 20.0-20.4; 11.8-13.1 |
| Guess ids by hash, then verify one column at a time; compare strings by words | 11, 24, 38 | 27-37; 20-30 |
| Comparison with a literal as an in-place range test | filter 13.1 to 5.4, in a run where unchanged parts got up to twice as fast | 31-46; 23-35 |
| 8-byte columns decoded by one bulk copy | 2.9 to 0.6 | not part of it |
| `VarHandle` call sites linked in a static initializer | decoding INT 14.1 to 1.6 | not part of it |

Opening, running and encoding a filtered group-by of 50 rows takes 13 to 20 microseconds.

The first guess was that `VarHandle` reads are slow under C1. They take 1.3 ns, half of what shifting bytes together does. But a
decoder that had been compiled before its INT branch first ran stayed nine times as slow for good, because C1 never
recompiles.

## What the tests found

- The range test read a NULL as its slot, zero. A property test that compares it with the general comparison failed at
  once.
- One random plan disagreed with DuckDB 1.5.6: a join over `ORDER BY ... LIMIT 21 OFFSET 1`. All 21 of DuckDB's rows had
  a match, as if the join's filter had been applied before the limit. With its `join_filter_pushdown` optimizer off it
  agrees, so the test turns that off and keeps the seed.
- By reading, not by a test: 2,048 rows that share one 1 MiB string take 1 MiB in a batch and 2 GiB in a sort. Memory
  was counted after the copy, and nodes exit when the heap is full. Strings are now reserved before they are copied.
- Jazzer ran the batch decoder 3.7 million times in a minute without a finding.

TPC-H at scale 1, on three nodes in one JVM on the same loaded VM, gave DuckDB's results. Before the steps above Q9, Q18
and Q21 took 3.3, 2.8 and 5.8 s, and after them 3.5, 3.4 and 6.7 s: one run each, with C2, and no visible gain.
