# The result cache

This is the cache of release 0.1.0. [Entries that advance](cache-entries.md) have replaced it.

## Problem

On the `customer` profile, loads alone cost the nodes 5 cores, and 600 queries a second 11 more: 18 ms of node CPU for each
query, although a tablet has only 56 rows. It goes to calls, and to the set-up of fragments and tablets.

## Options

| Option | Verdict |
|---|---|
| Whole results by query text and table version | The hottest table changes 12 times a second, so nearly every entry would be dead before its second use. Not built. |
| Results with a time to live | Breaks the promise that a query sees every acknowledged load. |
| **Exact fragments by partition and version** (9983283) | Built first. Old partitions do not change, so their share of a dashboard should hit. |
| **Lifted fragments** (6aedbd3): `WHERE hub_id = 7 GROUP BY status` is cached as `GROUP BY hub_id, status` | Added after the first measurement. |
| Lifting `IN` lists too, which would cover the ad hoc queries | It would copy most of the scaled-down data into each coordinator, which says nothing about 1.2 PB. Not built. |
| One call for the panels of a dashboard | The 7 panels arrive at 3 coordinators, and a node's profile shows that parsing, compiling and scanning, which would remain, are most of a fragment's cost. Estimated at a quarter of the dashboards' share. Not built. |

## Measurements

`--profile customer --nodes 100 --tablets 60000 --loads-per-minute 2000 --queries-per-second 300 --connections 500 --seconds 30`,
each cluster on 16 cores of a 32-core VM. Three runs each, alternating; no violations. The nodes' cores include the loads.

| Cache | Partitions hit | Nodes, cores | Coordinators, cores | Query p50, ms | Query p99, ms |
|---|---|---|---|---|---|
| Off | | 5.0, 5.1, 5.2 | 2.4, 2.4, 2.4 | 11.8, 11.6, 11.3 | 161, 86, 91 |
| Exact | 7% | 5.2, 4.8, 4.7 | 2.7, 2.4, 2.4 | 12.7, 10.8, 10.1 | 116, 75, 64 |
| Exact and lifted | 23% | 4.6, 4.4, 4.2 | 2.7, 2.6, 2.5 | 10.1, 9.4, 9.1 | 96, 76, 68 |

The first runs of "Off" and "Exact" were disturbed by the VM's host.

The guess that exact fragments would do was wrong: 300 tables, five panel shapes, thousands of constants and three
coordinators leave few repeats in a minute. By medians, exact entries save 0.3 node cores, and lifting 0.4 more.

The hit rate looks lower than it is for dashboards. It counts partitions, and the 5% of ad hoc queries read about 60% of all
partitions and never hit. Today's partition changes between most uses of an entry. Those two are the likely remainder.

## Details that mattered

- Lifting is only safe for the nodes if it is bounded. It waits until misses at one version have cost about as much as it
  adds, skips filters that prune buckets or seek, and stops for a partition whose entry exceeds 512 KiB. At the customer's
  size, hub x status would still be lifted, and hub x customer would not: **the gain on scaled-down data is an upper bound**.
- A lifted fragment evaluates rows that the query excludes. An overflow in them falls back to the exact scan.
- Several missing partitions are scanned with one call to each node. The first version sent a union with one branch for each;
  aggregates now group by `partition_id` instead (5dc8baa), so the node compiles one plan. The union remains for top-N and
  joins. It [gains on few nodes](query-optimizations.md#grouping-by-partition-instead-of-a-union).
- The key leaves out the version, and a newer version replaces the entry. With the version in the key, frequency-based
  eviction would keep dead versions of popular entries.
