# Soaks with random faults

## Problem

Latency, heap, threads, descriptors, journal size and rowset counts must level off over two hours of random faults.
The first run lasted that long and failed through a defect of the harness. The second was clean and lasted 84 minutes. **The third
was clean for two hours.**

All used [the documented command](../docs/fault-testing.md#soak) with `--seed 31`, and heaps of 512 MiB for coordinators and
256 MiB for nodes: 9 nodes, 3,600 tablets, 400 loads a minute. The 8-core VM was also compiling, at a load average of 20 to
80, so the latencies mostly show that.

The faults restart a coordinator every two minutes or so, which resets whatever leaks. We therefore added `--soak`, which only
pauses the first coordinator. The tables show that process. In the first two runs its live heap is from a class histogram every five minutes, and
the other figures are medians. Sizes are in MiB.

## First run: two hours, commit `2ec2634`

| From minute | 0 | 15 | 30 | 45 | 60 | 75 | 90 | 105 |
|---|---|---|---|---|---|---|---|---|
| Live heap | 31 | 45 | 54 | 69 | 83 | 89 | 96 | 99 |
| Result cache, limited to 64 | 8 | 20 | 28 | 42 | 52 | 57 | 64 | 64 |
| Resident memory less the committed heap | 412 | 611 | 663 | 676 | 669 | 684 | 676 | 700 |
| Threads | 106 | 106 | 106 | 106 | 106 | 106 | 106 | 106 |
| Descriptors | 308 | 313 | 269 | 355 | 392 | 456 | 563 | 703 |
| Journal log | 0.7 | 1.6 | 2.9 | 3.9 | 4.8 | 5.6 | 6.6 | 7.4 |

In minute 44 the harness wiped three nodes within 20 s. Two had exited on a full disk, but it blamed corruption from an earlier
round, and did not wait for repair in between. One tablet had all its replicas on those three. The audit then accepted three
empty replicas as equal. Commit `5c9d9da` fixes both mistakes.

The coordinators refused that partition's loads and queries from then on, but that commit raised no alert. The driver retried
a growing number of loads, 750,000 times in all, and their HTTP connections are the rise in descriptors. The run ended with a
timeout on those loads, so **its answers were never checked**.

## Second run: 84 minutes, commit `5c9d9da`

There were 537 faults, 90 restarts of coordinators and about 200 Raft terms. All 33,711 loads became visible, and all 135,345
answers were verified. The replicas ended complete and equal, and the nodes refused 108 orders of a stale master.

| Eighth of the run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Load p50 of the median second, ms | 448 | 288 | 456 | 373 | 311 | 519 | 150 | 93 |
| Query p50, likewise | 143 | 99 | 150 | 138 | 115 | 180 | 53 | 35 |
| Live heap | 26 | 38 | 46 | 55 | 64 | 75 | 79 | 84 |
| Result cache, limited to 64 | 5 | 14 | 22 | 31 | 38 | 45 | 51 | 54 |
| Resident memory | 1,037 | 1,060 | 1,061 | 1,167 | 1,004 | 1,124 | 1,047 | 1,061 |
| Threads | 110 | 115 | 115 | 115 | 115 | 115 | 115 | 115 |
| Descriptors | 345 | 307 | 358 | 290 | 262 | 291 | 320 | 286 |
| Journal log | 0.3 | 0.9 | 1.5 | 2.3 | 2.9 | 3.4 | 4.1 | 4.8 |
| Highest rowset count of any node | 29 | 33 | 32 | 28 | 37 | 33 | 40 | 34 |

With up to three faults at once, the load p99 was 8.9 s, the query p99 7.6 s, and the longest stall 16 s. The two coordinators
that were restarted show no trend by age either: their heap without the cache was 26 to 31 MiB at every age.

The journal log is RocksDB's write-ahead log, which truncation does not shorten. Its limit of 32 MiB would have taken eight hours at
this rate, and only lengthened each restart's scan. Commit `46b38c8` lowered it to 2 MiB.

## Third run: two hours, commit `46b38c8`

There were 1,243 faults, 197 restarts of coordinators and 401 Raft terms. All 48,843 loads became visible, and all 194,293 answers
were verified. The replicas ended complete and equal, and the nodes refused 115 orders of a stale master. The later changes to repair,
failover and label storage were not soaked.

| Eighth of the run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Load p50 of the median second, ms | 181 | 116 | 256 | 114 | 60 | 59 | 65 | 47 |
| Query p50, likewise | 62 | 49 | 100 | 45 | 27 | 27 | 32 | 25 |
| Heap after a collection | 29 | 34 | 60 | 80 | 87 | 91 | 107 | 98 |
| Resident memory | 693 | 701 | 798 | 827 | 894 | 907 | 949 | 963 |
| Threads | 91 | 91 | 91 | 91 | 91 | 91 | 91 | 91 |
| Descriptors | 283 | 278 | 282 | 282 | 286 | 274 | 279 | 286 |
| Highest rowset count of any node | 81 | 31 | 33 | 34 | 33 | 37 | 38 | 33 |

The load p99 was 5.5 s, the query p99 5.3 s, and the longest stall 13 s.

## What levelled off

| | In the third run |
|---|---|
| Latency, threads, descriptors, rowset counts | Level. |
| Heap | 96 MiB were live at the end, of which the full result cache had 64. The other 32 match the 30 at the start. |
| Journal log | A sawtooth that fell to 1.0, 1.2, 1.8 and 1.2 MiB, with a peak of 3.6. At 60,000 loads a minute it stays between 14 and 19. |
| Resident memory | **Still rising**, by 70 MiB over the last 45 minutes. The result cache and the label index's write buffer of 32 MiB were filling, but we did not attribute the rise. The first two runs were level. |
| Snapshot | It grows with the labels by design, here to 2 MiB. |
