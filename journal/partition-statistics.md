# Stored row counts and sizes

## Problem

A partition's row count was the sum of its loads, and planning and admission read it as the stored rows. A UNIQUE table of 2,000 rows
that is reloaded hourly would lose broadcast joins and caching after 50 hours. `table_rows` was 1,179,576 for a table of 500,016
rows, and `data_length` and `update_time` were NULL. Only the master receives the nodes' reports, and every coordinator plans.

## Options

| Option | Verdict |
|---|---|
| Ask the nodes, as `SHOW DATA` does | A round to every node for each plan. |
| Send sizes in the master's heartbeat replies | Needs its own delta protocol for 14,400 partitions, a second look-up wherever an image is read, and is empty after a failover. |
| **Journal the sizes that changed** | Chosen. Every reader of an image gets them, and an idle cluster writes nothing. |

## Decisions

- **The record holds the merged rows, not the stored ones.** A partition's tablets report over a minute, while loads continue.
  Overwriting the count with their sum could hide a bulk load of that minute from the planner. The sum only bounds the count, and a
  count within the bounds stays, so append-only tables remain exact.
- **Only a tablet's first voter is measured.** Replicas compact at different times, and alternating between them would journal every
  partition every minute. While that node is down, the partition keeps its last size.
- **The count stays an estimate.** Nodes report rows before folding, so replaced rows count until compaction removes them.

## Measured

On a shared 8-core VM:

| | Result |
|---|---|
| `table_rows` after 41 loads of the same 100 keys | 200; the old count is 4,100 |
| Adding up 300 reports with 540,000 replicas, once a minute, off the event loop | 411 to 588 ms of CPU, beside 478 to 576 ms for decoding and comparing them |
