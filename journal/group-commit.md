# Group commit that keeps labels

**Problem.** Each transaction adds a rowset to every replica of its partitions, and a replica merges
16 a second. With one transaction per load, 1,000 clients on one table reached `max_rowset_count`
and then got 11 to 12 loads a second through, with 36,000 refusals in 20 s.

**Design.** A load is parsed and validated alone, and then joins the waiting loads with which it
shares a partition. What arrives while a group of the partition is being written is
the next group; [large and overlapping groups](large-groups.md) came later. The [version budget](version-budget.md) can hold that group longer.

| What could hurt the others | What happens |
|---|---|
| Bad rows, a slow sender | The load joins only once it is whole and valid |
| A duplicate label | It waits for the first attempt. One that only replay finds aborts the group, and the rest is written again. |
| A partition that refuses writes | The retry groups only loads with equal partitions |
| A load over 1 MiB (now 32 MiB) | It takes its own transaction |
| A paused gathering coordinator | After a failed probe the load commits where it arrived, with the same attempt id |

## Gain on one hot table

`yardmaster benchmark --scenario hot-table`, 20 s after 10 s of warm-up, 16 cores of a 32-core VM,
three alternating runs, no violation. Loads a second:

| | One transaction per load | Group commit (cad46ab) |
|---|---|---|
| 1,000 clients | 12, 11, 11 | 11,621, 13,734, 13,562 (p99 131-153 ms) |
| 500 clients, unlimited compaction | 855, 790, 857 | 13,694, 16,732, 16,305 (p99 59-79 ms) |

The first row runs at 15.5 of the 16 versions a second that compaction allows. Three later runs of
the second, under a profiler and beside two other clusters, gave 9,991, 13,734 and 17,336. The
coordinators spend 0.4 to 0.6 ms of CPU per load. The profile is flat: no method has 5%, and the
largest entries hand work from one thread to another. Parsing, routing and the reply take about 30%
of the samples, the ingest loop 13%, and the Raft transport, with the read barriers, 10%.

## The two trade-offs

Both alternatives are in 45eb3fc, and were removed in 0a92792. Profile `local` with each bucket
placed separately, 20 queries a second, 8 cores per cluster, three runs of 30 s. The 30 nodes merge
1,920 rowsets a second. The high rate was measured after 30 s at that rate.

| | 1,000 a minute: p50, p99 ms | 12,000 a minute: p50, p99 ms | Rowsets a second | Share merged | Highest count |
|---|---|---|---|---|---|
| **Feedback, gathered** | 36-40, 76-139 | 344-411, 688-836 | 1,864-1,930 | 1.04-1.10 | 35-39 |
| Feedback, on each coordinator | 34-42, 109-322 | 1,031-1,037, 2,055-2,229 | 1,958-2,036 | 1.00-1.08 | 49-55 |
| Fixed 20 ms | 49-51, 77-162 | 45-47, 138-146 | 4,597-4,675 | 0.41-0.43 | 197-211, rising |
| Fixed 500 ms | 536-539, 577-605 | 460-495, 548-559 | 2,018-2,032 | 0.92-0.94 | 18-27 |

The 20 ms window looks best until the nodes reach their limit, about five minutes later at that
slope. A window tuned to one rate is as good as feedback at that rate, and steadier, but costs half
a second at every lower one. Gathering costs no measurable latency, and cuts the wait to a third.

## Wrong guesses

- Strict arrival order per partition was written first. Partial and full updates cannot share a
  write (W1), so senders that alternate would have made groups of one. Order is now kept among loads
  with the same columns; a sender that waits for its reply has it in any case.
- A second attempt of an active label was always called a duplicate. The simulator found (15 of 500
  seeds) that the first may itself have lost to the second's unanswered forward, so that no attempt
  was told `Success`. The second now resolves its label again.
