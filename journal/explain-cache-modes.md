# What EXPLAIN promises about a refresh

## Problem

`EXPLAIN` said `incremental` for 6 of the 19 panels that cost over 50 ms of CPU. It only checked that a view exists for the plan.

## Options

Whether a refresh is cheap depends on the number of distinct values, on how often a joined table changes, and on the cache's memory. There are no column statistics.

| Option | Verdict |
|---|---|
| Rules alone | `status LIKE 'a%'` is cheap and `tracking_number LIKE 'a%'` is not. A rule must either guess or say "it depends" |
| Measurements alone | A panel's author runs `EXPLAIN` before the panel has any history |
| **Both** | `conditional` names what the data must be like, and `costly` reports what happened |

`RefreshConditions` has three rules, for scans of 100,000 rows or more: a pattern match, a group for each value of the distribution columns, and a broadcast that is computed from a large table.
`RefreshHistory` records a stage's consecutive runs that scanned 500,000 rows or merged 32 MiB. It reports after five, since the first runs of any plan scan, and forgets at the first cheap run.

## Limits

The history is that of one coordinator, by plan shape. It does not count the reads that keep an entry current. A group with millions of values that is no distribution column is `incremental` until it has run.
