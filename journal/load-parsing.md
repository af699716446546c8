# From a body's bytes to each tablet's columns

**Problem.** In release 0.3.0 a coordinator spent 5.7 µs on a CSV row of 18 columns (*event*, 213 bytes) and 52 µs on one of 150 (*shipment*, 1,573 bytes).
JSON took 11 and 89 µs, and one stream ran at 58 MB/s on one thread. A profile showed no single cause. A value became a `Text` or a `String`, then a
string vector, then a typed vector. It was then copied into the load's buffer, its group, a selection for its bucket, its encoding and the delta store.
The goals were 2, 2.5, 16 and 22 µs, and 300 MB/s. **They are not met in the measurements below.**

## The design

```
request thread:  bytes -> cells -> block of 256 KiB            append pages in order -> scatter to one batch for each tablet
any thread:                              \-> typed columns (a page) -/
```

- A *cell* is one `long` with a value's kind, offset and length. `CsvRecord` and `JsonScanner` are the only grammars, and they examine eight bytes at a time.
- `ColumnValues` still owns which text fits a column. `CanonicalText` parses the usual spellings from bytes and refuses nothing; a seeded test compares the two.
  It now covers booleans, doubles, 19-digit integers, rounding and ISO 8601 offsets, each of which used to create objects.
- A converted block is kept as a *page*. Joining loads to a group appends lists. `BucketEncoder` copies each value once, into its tablet's batch, which all replicas share.
  Lookups and panels get a lazy concatenation, so a column that nobody reads is not copied.
- From 8 MiB on, workers convert a load's blocks; [expressions stay on its own thread](bugs/parallel-conversion.md). Rejections wait in their block, so the error log is in line order whichever thread found them.

## Measurements

All were taken on 32 cores shared with builds and tests, at load averages of 50 to 220. Repeats of one benchmark differed by up to a factor of two.

In one process, the best thread CPU time of repeated passes, in µs for each row. Each column includes those to its left.

| Input | Event: cells | Typed | Encoded | Shipment: cells | Typed | Encoded |
|---|---|---|---|---|---|---|
| CSV | 0.26 | 0.65 | 0.83 | 1.9 | 4.8 | 6.7 |
| CSV, text quoted | 0.46 | 0.95 | 1.12 | 2.7 | 6.1 | 8.2 |
| CSV, non-ASCII text | 0.52 | 1.09 | 1.26 | 2.6 | 7.9 | 7.4 |
| JSON by line | 0.59 | 1.02 | 1.52 | 4.7 | 8.0 | 9.8 |
| JSON, keys shuffled in each row | 1.20 | 1.97 | 2.14 | 12.6 | 13.6 | 14.6 |

End to end: 3 coordinators, 6 nodes, 3 replicas, 16 buckets, 8 senders of 3 to 4.5 MB loads into one table, windows of 5 or 6 s. The CPU time is that of all coordinators
without the JIT compiler. The new build also has larger groups and the write window. Counts and sums matched in every run.

| | 0.3.0, µs/row | Now, each run | Allocated bytes per input byte |
|---|---|---|---|
| Event CSV | 7.8, 10.7 | 3.7, 4.2, 4.5, 4.6, 4.7, 6.5, 10.7 | 22 before, 4.5 now |
| Event JSON | 21.7 | 5.4, 5.5, 8.1, 8.4, 8.6 | 19, 4 |
| Shipment CSV | 69 | 39, 39, 52 | 27, 6 |
| Shipment JSON | 120 | 47, 69 | 13, 2 |
| One CSV stream | 5.1; 59 MB/s | 2.7 to 3.5; 68, 148, 149 and 181 MB/s | 16, 2 |
| One JSON stream | | 3.2 and 4.1; 160 and 200 MB/s | |
| One gzip CSV stream | | 3.2; 86 MB/s | |

The runs at 10.7 µs and at 68 MB/s stalled for seconds; their cause was not established. Measure again on an idle machine.

**What stands in the way.** In the run with 3.7 µs, request threads took 1.7, writing to the nodes 0.5, the event loop that forwards and groups 0.35, HTTP 0.25,
Raft and the master 0.3, and the collector 0.2. So the rest alone uses up the goal on that machine, and the parser ran at half of its speed in isolation. Two thirds of the rows are
forwarded, which encodes, sends, validates and decodes them once more; a stream, which is not forwarded, costs 1 µs less. No method has over 5% of the profile.

| Change | Gain by itself |
|---|---|
| Comparing the predicted JSON key together with its quotes and colon; copying a string while scanning it | Cells of a shipment: 7.4 to 5.4 µs |
| One pass for line ends and non-ASCII bytes; shared scratch space; short doubles by one division | About 10% in alternating runs, which is within their noise |
| Reading 1 MiB ahead in place of 64 KiB, without a second copy | HTTP threads: 5.1 to 1.2 ms/MB for CSV, in runs under different machine load |
| Cells, pages and parallel conversion | Not separated end to end |

## Options

| Option | Result |
|---|---|
| Jackson's byte parser | Only visiting the tokens took 0.8 to 1.1 µs for an event and 6 to 10 for a shipment, against 0.6 to 0.7 and 4.7 to 5.4 for filling a block. It yields characters, which must be encoded again, and needs its table of keys ([REVIEW-5](bugs/review-5.md)). |
| FastCSV | Visiting the fields took 0.20 to 0.35 µs and 1.5 µs, a little less than filling a block. It also yields characters, and lacks the dialect's delimiters and escapes ([load-input.md](load-input.md)). |
| fastdoubleparser | Chosen: 25 ns for a value, against 275 for `new String` and `Double.parseDouble`. |
| Converting straight into per-tablet buffers | Not built. A shipment block has about 100 rows, or 6 for each tablet. Forwards, lookups and panels need a partition's rows in order, and nodes want one large item for a tablet. |
| Tokenizing blocks in parallel | Not built. A block's start is a guess within quotes or an array, and must be verified and parsed again. Header rows, added columns and trailing delete markers are sequential too. One thread tokenizes 650 to 800 MB/s. |
| Inflating on a thread of its own | Not built. It is the next step for one compressed stream. |

Wrong guesses: that a hand-written JSON tokenizer would be far ahead of Jackson (its first version was level), and that parsing would remain most of the cost.
`Vector` has no public constructor over existing bytes, so a string is copied four times before the wire.

## Comparison with the old readers

Both releases read 1,000,000 generated bodies, half of them damaged, in random dialects and read sizes. Apart from wording and the intended
[refusals](bugs/misread-files.md), they differed in four ways. In each, one release rejects a row where the other fails the load, or gives another of two true reasons:

- a malformed string as a whole JSON document, which Jackson checked only later;
- an invalid byte directly after a number that is a whole document;
- an ambiguous `\\` in a value beyond the header's columns;
- a row with both a repeated key and an unpaired surrogate.

One more body repeated its header's names in a way that the old check missed. `JsonPropertyTest`, which keeps Jackson as its model, then found that a key with an
unpaired surrogate was accepted. `CsvPropertyTest` and `BucketEncoderTest` are the other seeded tests.

140 variants of three sample files, as people and spreadsheets save them, were loaded into a cluster. Two gaps appeared and are fixed: a quoted file with CR line ends got
a hint about its separator, and a table of one column stored whole lines although the header showed another separator. Spaces around text remain data, and
a table of one text column still stores a title line that `skip_lines` does not cover.
