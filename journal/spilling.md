# Queries larger than one coordinator's memory

The latest status of each shipment failed at 2.07 million rows with a 1 GiB heap, because windows, `GROUP_CONCAT`,
percentiles and sorts held their whole input. Nodes are frozen: they have no window operator and cannot spill.

| Option | Verdict |
|---|---|
| One tablet or hash range at a time, in parallel | Not alone: it needs a fallback for other keys and for one huge partition. Hash ranges were [added on top](#four-workers). |
| Merge runs that nodes have sorted | Not built. It moves the memory limit to the nodes. |
| One external sort under every operator | Chosen: one mechanism for all keys. |

A window reads whole partitions into a store that pages to disk, as does its segment tree. An aggregate hashes the groups
that fit and sorts the rows of the others. `percentile_approx` is exact up to 8,192 values, and then a t-digest.

Seconds in one run of `LargeQueryTest` on one thread, with a 1 GiB heap, two nodes and one replica. The 8-core VM was overloaded, more so
during the smaller size, so the ratios are too favorable.

| Query | 5 million rows | 50 million |
|---|---|---|
| Latest status | 6.5 | 31.8 |
| `lag` by shipment | 5.7 | 32.0 |
| Moving sum, one partition | 4.6 | 26.0 |
| `group_concat` by shipment | 6.0 | 38.5 |
| `median` | 3.4 | 31.1 |
| Three `percentile_approx`, 40 groups | 4.3 | 24.4 |
| Sorted export | 4.2 | 40.8 |

The cost: a runaway query no longer fails early. An old test that sorted a triple cross join filled the first limit of 32 GiB
in nine minutes. The limit is now 16 GiB, and 256 MiB in the executor's tests.

## Four workers

The query's thread divides the rows by the hash of the partition or group keys, and each of four workers runs the unchanged operator
with a quarter of the buffer. That works for any distribution of the table, which a tablet at a time would not. The hash is mixed
again: rows arrive tablet by tablet, and the bucket hash would send a whole tablet to one worker.

`row_number` over 10 million rows in one process, with a buffer of 26 MiB, three alternating runs after a warm-up:

| | CPU of the query's thread | CPU of all workers | Elapsed, with 45 runnable threads on 8 cores |
|---|---|---|---|
| One thread | 3.8, 3.6, 3.8 s | | 6.8, 7.2, 8.2 s |
| Four workers | 0.64, 0.69, 0.71 s | 4.1, 4.2, 4.5 s | 10.3, 11.3, 12.3 s |

On an idle 32-core VM, four alternating runs took 4.7, 4.9, 4.5 and 4.7 s on one thread, and 2.4, 2.4, 2.4 and 2.5 s with workers: twice as fast,
where the CPU times had suggested three to four times. The workers cost up to 37% more CPU, and without free cores they are slower, probably because
each hand-off waits for the scheduler. A coordinator has four in all, so that analysts cannot take the cores of dashboards; a second query runs on its own thread.
Aggregates that nodes support are left out, so no panel pays for the look-ahead that decides whether an input is large.

## Joins and DISTINCT

A window's result is on the coordinator, so its join with a large table is too. Past one buffer, both inputs go to disk in 32 hash
partitions, up to three levels deep, and the engine joins each pair. Measuring the right input takes one more copy of it: a join of
300 rows with 300 took 22.1 to 23.0 µs instead of 21.2 to 23.0, and on the larger VM 18 to 29 instead of 17 to 25. `DISTINCT` keeps its hash table once that is full, and sorts the values that it lacks.

[The manual](../docs/compatibility.md#time-at-ten-times-the-input) has the run with all of these. Its ratios are 4 to 15 for ten times the
rows; the load average varied between 25 and 50, so they show only that nothing is quadratic. With two nodes and one replica,
rebalancing twice aborted the load of the test data (`they were replaced during the load`), so these times are for one node. [That is fixed](repair-loop.md#moves-under-an-open-load).
