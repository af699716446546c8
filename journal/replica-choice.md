# Replica choice, retries and hedging

## Problem

A call costs a node 150 to 300 microseconds, and scanning one of the benchmark's tablets under 10. So the number of nodes
that a query calls decides its cost, and the slowest of them its latency.

## Choosing replicas

Choosing the fewest nodes is set cover. Calls for a table of 48 buckets on 300 nodes, with each partition placed
independently; simulated, mean of five placements:

| Partitions | A random replica | One pass (chosen) | Full greedy cover |
|---|---|---|---|
| 1 | 48 | 48 | 48 |
| 4 | 152 | 94 | 86 |
| 7 | 212 | 118 | 105 |
| 105 | 300 | 244 | 216 |

The one-pass rule takes a node that is already called, else the one with most unassigned tablets. It is within 13% of the
full greedy cover, needs no priority queue, and has room for two more criteria: a node's health, and a cap of 100,000 rows
before work spreads out. Without the cap, a cluster of three nodes would run a whole TPC-H query on one of them.

The table also shows that no choice repairs a placement that scatters a table. That gain belongs to placement.

## One preferred replica

Ties were first broken at random, on the guess that only calls and CPU matter. On large data that made every replica of a tablet part of the
working set: 13 GB instead of 4.3. The 32-core VM had 9 GB left for its page cache after five minutes, and less later. Look-ups, image reads and small scans then read
50 to 260 MB/s in steady state (94e6ffb). After a restart of all coordinators the disk stayed at its limit of 900 MB/s, commit p99 was 17 s, and queries never recovered.

| Option | Verdict |
|---|---|
| Build all entries of a partition together, while it is in the page cache | Helps only builds, and conflicts with their order by demand. Not built |
| Always the replica with the lowest node id | A group of eight buckets would use one of its three nodes. Not built |
| **Rotate the preference every 100,000 rows of consecutive buckets** | Large scans still use all three nodes, and a look-up reads the same replica as a scan |

The preference yields to a node's health and to a scan's balance. Below 5,000 rows it only breaks ties, and below 500 the choice stays random, since
a hot dimension table needs all its nodes. With it (778d9be), a run of panels on the same data read at most 4 MB/s, with 11 GB available.
The cost is that the look-ups of one hot key in a large tablet go to one node until hedging moves them; that was not measured.

## Counting a tablet once

The unit of a retry is the tablet, since the other replicas of a node's tablets are on different nodes. A fragment and its
replacements race to their first pages, and only one side reaches the output. Deciding at the last page would need unbounded
buffers. Deciding by tablet would need `tablet_id` in every partial aggregate.

A refusal rules out only the replicas that it names. Ruling out the node would refuse queries needlessly: tablet A may lag on
the node that has the last good replica of tablet B.

## Hedging

A fixed delay is too long for a look-up and duplicates every large scan. The delay is four times the recent mean latency, and
a stage hedges only once half of its fragments have answered. A budget of one hedge in 20 calls keeps an overload, in which
everything is slow, from doubling itself. A stage has one timer, not one for each fragment.

On a healthy cluster (40 nodes, 220 queries a second, three alternating runs of 10 s) 0.3 to 0.4% of the fragments were
hedged. The nodes used 1.9 to 2.0 cores with hedging and 1.9 to 2.1 without, and query p99 was 53 to 67 ms against 58 to 95.
So it costs nothing measurable. Its gain with a slow node is in [query-optimizations.md](query-optimizations.md).

## A dead, paused or slow node (G7)

One run with a slow node had a load p99 of 162 ms, against about 60 in steady state. But in 30 s, one job of 20 loads is 1% of all
loads, so a single short stall sets the p99. We therefore ran the four scenarios in turn, three times for 27 s, on two `customer` clusters.

| Load p99, ms | Steady | Killed | Paused | Slow |
|---|---|---|---|---|
| 46b38c8; the host took 0.4 cores from the VM | 96, 65, 64 | 55, 73, 79 | 70, 158, 66 | 45, 87, 66 |
| 7d12169; it took 1.9 | 182, 182, 680 | 192, 149, 67 | 227, 350, 333 | 167, 155, 226 |

The slow node's miss did not recur. The 158 is one second, that in which the node resumed, and a steady run had such a second of
146 ms. The query p99 was 20 to 29 ms in all twelve runs of the first row. The second row's slow seconds are scattered and unrelated to
the faults, so it mostly measures the host.
