# Queries larger than one coordinator's memory

The latest status of each shipment failed at 2.07 million rows with a 1 GiB heap, because windows, `GROUP_CONCAT`,
percentiles and sorts held their whole input. Nodes are frozen: they have no window operator and cannot spill.

| Option | Verdict |
|---|---|
| One tablet or hash range at a time, in parallel | Not built. It needs a fallback for other keys and for one huge partition. |
| Merge runs that nodes have sorted | Not built. It moves the memory limit to the nodes. |
| One external sort under every operator | Chosen: one mechanism for all keys, on one thread for each query. |

A window reads whole partitions into a store that pages to disk, as does its segment tree. An aggregate hashes the groups
that fit and sorts the rows of the others. `percentile_approx` is exact up to 8,192 values, and then a t-digest.

Seconds in one run of `LargeQueryTest`, with a 1 GiB heap, two nodes and one replica. The 8-core VM was overloaded, more so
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
in nine minutes. The limit is now 16 GiB, and 256 MiB in the executor's tests. Joins still do not spill.
