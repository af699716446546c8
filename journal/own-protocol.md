# A storage protocol of our own

## Problem

The product drives storage nodes that cannot change, and we have no such tier. The stand-in decides what the coordinator
has to solve, so it must not be convenient.

## Options

1. **Doris's back-end protocol, bit for bit.** The only way to be a true drop-in, but its Thrift and brpc definitions
   change with each release and are defined by their implementation. Without a real back end to test against, a copy
   would be wrong in ways that we could not detect.
2. **A protocol designed for a fast coordinator**, with incremental reports and several transactions per version. It
   would assume the problem away.
3. **Our own wire format with the real systems' costs.**

We chose 3. It keeps full reports that the master cannot pace, one version per transaction, a rowset on every tablet of a
touched partition even if it is empty, a limit of 1,000 rowsets, and finite compaction (16 rowsets a second per replica, 64
per node) whose rates no reply reveals.

It is stricter than Doris in two places, because the promises cannot hold otherwise: the epoch is durable and checked on
every order (Doris checks it in memory, on heartbeats only, and a removed master has deleted tablets), and a publish is
durable before its reply. It is harder for the coordinator in one: coordinators parse and route rows, which a back end does
in Doris.

## What follows from the costs

300 nodes compact 19,200 rowsets a second in all. A load into one partition of 48 buckets makes 144 rowsets, however few
rows it has. So one transaction per load ends near 130 such loads a second, whatever the hardware. Going further needs
loads that share versions.

## Consequence

Yardmaster does not drive real Doris or StarRocks nodes. Porting it means replacing the `protocol` messages behind
`StorageClient`, and accepting weaker fencing.
