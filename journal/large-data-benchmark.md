# A benchmark with a day's rows

The first benchmark started at midnight, with 56 rows in a tablet. It hid that every load makes every panel scan
today's whole partition again. This entry records how the benchmark got real sizes, and where release 0.1.0 stands on them.

## Release 0.1.0

One 32-core VM, one short run each, without a warm-up except for G18 (9 s). Rows marked * ran the jars of
about b1ef408, which is the release plus moved modules and feature levels; the others ran bf212a3. "Never" means that over 1% of
the requests were unanswered 15 to 30 s after the traffic ended. No answer was undecided.

| Run | Panel p99 | Unanswered panels | Point query p99 | Load p99 | Cores: coordinators, nodes |
|---|---|---|---|---|---|
| G12, DUPLICATE, 72 million rows on tmpfs, 15 s * | Never | 850 of 1,060 | Never | 251 ms, without real fsyncs | 1.9, 29.5 |
| G12, UNIQUE, 24 million, 20 s * | Never | 920 of 1,269 | 26 s | 1.6 s | 2.0, 27.7 |
| G12, AGGREGATE, 24 million, 15 s | Never | 955 of 1,038 | Never | 1.6 s | 1.7, 27.4 |
| G13, about 45 s * | Never | 10,641 of 14,937 | Never | 24 s | 3.3, 27.0 |

- G12 asks for 65 panels a second and got 7.8, 6.4 and 1.0. Point queries share connections with the waiting panels. Every answer was correct.
- In G13, 54 of 300 nodes exhausted their 128 MB heaps and exited. The run had 19 violations; the ten that were printed are
  tables that could no longer be read. It has not been repeated with larger heaps. This run and UNIQUE had `stale_rowset_retention=30s`.
- Rebalancing moved 1.7 GB during the UNIQUE run and 1.2 GB during the AGGREGATE one, while loads wrote about 3 MB.
- G18, on `local` with 48 buckets for 20 s: 41 of 100 pre-commits a second succeeded while the highest rowset count rose to 792.
  1,283 of 2,200 never did, after 54,487 refusals.
- Drawn shapes, G14, G15 and G19 have run only at toy sizes, as tests of the driver.

## Roofline

CPU time of coordinators and nodes together, from `query-costs` on the 72 million rows *. DuckDB ran the same SQL on 24 million
rows of the same generator in memory (`DuckDbScanBenchmark`), on a busy 8-core VM, so compare orders of magnitude.

| Panel | First scan, s | Per stored row, ns | DuckDB, ns | Repeated on unchanged rows, ms |
|---|---|---|---|---|
| Statuses of a hub (the nodes' first query) | 15.1 | 209 | 27 | 348 |
| Hubs of a customer | 4.7 | 65 | 9 | 114 |
| Regions of a customer | 2.1 | 30 | 10 | 86 |
| Daily totals | 2.8 | 39 | 10 | 78 |
| Top customers | 2.9 | 40 | 10 | 203 |
| Window with a partition filter | 3.6 | 50 | 0.7 | 75, with the same literals |
| Window without one | 2.5 | 35 | 0.4 | 2,600 |
| Distinct customers | 52.9 | 735 | 78 | 44,040 |
| Oldest shipment | 7.4 | 103 | 24 | 299 |
| Latest rows | 4.5 | 63 | 1.1 | 109 |

- **Per first scan:** 3 to 9 times DuckDB, and 55 to 100 times for the three panels that DuckDB can answer by skipping blocks by event time.
- **Per changed row:** all ten panels after a load of 10,000 rows took 56 s, or 5.6 ms a row. The load took 0.1 ms a row.
- **Per answer:** the last column is an upper bound. It covers one second on cold JVMs, which used 6 to 11 cores for one query at a time,
  probably to compile. For a warm figure, divide the cores of `--scenario panels` by its rate.
- A run on UNIQUE had first scans of 4 to 50 s, but 13 cores were still busy after the preload. The scenario now waits for an idle cluster.

## Checking 72 million rows

The old model kept a hash map entry for every shipment, and could answer neither ranges nor minimums.

| Option | Verdict |
|---|---|
| Replay the history on DuckDB | A scan per answer and candidate snapshot: far slower than the run. |
| Index every key, second and gram | Tens of millions of entries, of which queries read thousands. |
| **Index what the recorded queries read** | Checking starts after the run, so they are known. Ranges become a Fenwick tree over the queries' bounds. Each check rebuilds the indexes from 24-byte rows, one thread per index: 12 s for 72 million rows, in a heap of 8 GB. |

- A distinct count or a minimum does not reveal which loads a query saw. Those panels also return the usual sums, which do, and the
  extra column is then checked on exactly that snapshot. The price is that they are heavier than a bare `COUNT(DISTINCT)`.
- Upserts now move rows between filters, so two concurrent loads can cancel out. The checker finds such sets and infers nothing from them.
- Uniform updates would almost never retract a minimum among 24 million rows, so a tenth take the oldest shipment.
- Top rows are the latest ones. The heaviest ones hardly ever change, so a stale answer would pass.

## Wrong guesses

- **Audit codes of 40 bits fit.** Their sum over 24 million rows overflowed a BIGINT, which the coordinator rightly refused. Large data has 36 bits.
- **14 GB of rows fit on a disk of 24 GB.** At 2 million rows a second, compaction's stale copies filled it, even with a retention of 30 s,
  and nodes exited. On tmpfs they reached 37 GB, and the kernel killed the driver. With a retention of 1 s during the
  preload (`--low-disk-preload`) the directory still took 30 GB, since a node rewrites a segment only when it is half garbage. Pausing the
  preload below 6 GiB of free space protected the nodes, but it stopped at 18.6 GB and did not resume.
