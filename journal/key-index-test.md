# Testing the key index, and the causes of gaps

By an independent tester (a model), on a shared machine. The design is in [the key index](key-index.md).

## Wrong answers: none found

Three real coordinators ran random writes, and cached panels were compared with scans between them: three runs of about a minute, with indexes of the default size, 2 MiB and 200 KiB.
Two runs also paused coordinators for up to 3 s.

- Tables: UNIQUE with and without a sequence column, and AGGREGATE with every aggregation; defaults; keys of eight types, with NULLs, trailing spaces and rounded times.
- Writes: partial updates, omitted columns, five ways to delete, two-phase loads, loads of 120,000 rows that repeat their keys, and added and dropped columns.
- Only read, not run: recovery (it restarts every process, and so every index), and that each write path reports its delete markers. Killed coordinators and feature level 3 were not tried.

The budget's metric stayed within its limit and returned to 0, but [the process did not return the memory](bugs/key-index-native-memory.md).

## Why gaps arise

`yardmaster_deltas_gaps_total` now has a `cause`. Four pauses of 2 s at 14 MB/s caused no gap, and at 10 MB/s on four cores only two. It took overload and the large cluster's ratio of memory to input:
`benchmark production --scale 0.15 --megabytes-per-second=40 --queries-per-second=150 --coordinator-cores=2 --peak-factor=3 --coordinator-setting=query_result_cache_bytes=512MiB`, with three such pauses.
Two runs had 49 and 25 gaps.

| Cause | Gaps | Observation | Change |
|---|---|---|---|
| `missing_rows` | 22, 14 | Most came within a second of a failed probe. A read skipped the unreachable writer and gave up at once. | It is repeated for 5 s while a peer has not answered. |
| `evicted`, and some `missing_rows` | 26, 11 | Most are idle entries of small partitions, which cost little. But the busiest partition lost versions after 0.7 s, while uncommitted writes held 90 of 150 MiB and versions older than 8 s another 18 to 38. | Uncommitted writes lose their unsubscribed columns first, and then versions older than 8 s are evicted everywhere. |

The second run already repeated reads, but only for live peers, and a paused one stops being live after 1.5 s. Peers with a subscription lease now count too.
Each change has a test in `DeltaStoreTest` that failed without it. **The overloaded run was not repeated with the final code**, so the gain is unmeasured.

In the profile of 336 nodes, the deltas' event loop itself closed shared arenas, and so waited for every thread. The index now calls the C library directly. Its segments no longer detect a use after `close`,
which is acceptable because one class owns them and replaces them as it closes them.

## What remains

- **Gaps may only start the storm.** On 336 nodes a coordinator's gap misses covered 50 to 90 million rows, and its misses during builds over a billion, about as many as its builds scanned. That metric includes
  single versions, so these are probably the scans of queries that stopped waiting for a rebuild. The lag limit grows with the demand for one entry, not with that for all. Try that next.
- A refusal of working memory discards the write and the index, although the logs hold deltas that could be evicted. `UpsertResolver.estimateBytesPerRow` ignores the length of strings.
- While the owner fails probes, each peer stands in for it and may fill an index of its own. The next rank could serve all.
