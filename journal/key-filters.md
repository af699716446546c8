# Key filters

## Problem

A look-up by shipment id without a date sought in one tablet of each of 31 partitions, at about 0.2 ms each. If the key is not the first sort column, it scans those tablets. Nodes have no indexes or filters of their own.

## Options

| Option | Verdict |
|---|---|
| The cached minimum and maximum | A late scan of an old shipment widens a partition's range for good, and random or string keys overlap everywhere. |
| A maintained view that groups by the key | Exact, but it sorts and compacts every key, and subtracts replaced rows. |
| A filter that serves one version | One late row would invalidate an old partition's filter. |
| **A Bloom filter for each partition that follows the deltas** | Chosen (`KeyFilters`), and the only one built. |

The filter is on the distribution columns, since users choose those for their many values, and it reuses the bucket hash, on whose equality bucket pruning already relies. A key's bucket is known, so a filter for each
tablet would add nothing. Keys are never removed. A filter is therefore a superset at every version from its scan to its newest delta, and **not before its scan**, when a since deleted key may have existed.

- A query never waits. If the deltas are not stored yet, it reads the partition, and the filter advances in the background. A gap drops the filter.
- A partition gets a filter once its look-ups have cost as much as the scan, and each filter that did not last doubles that. The deltas of upserts may need reads on the nodes, so they are charged against what the filter has saved.
- The first filter is sized for the partition's rows at 0.5% false positives. A full one is followed by another of twice the total capacity.
- `KeyPruner` removes only whole partitions. Removing buckets there would be wrong: a maintained entry applies the deltas of the whole partition, and relies on its predicate to exclude other buckets. Only a direct scan [drops tablets](look-up-joins.md).

## Results

In `KeyPrunerTest`, a look-up reads 1 of 8 partitions with overlapping ranges, and a list of 48 keys reads 8 tablets instead of 48. It compares 600 look-ups under loads, gaps and old images with a full evaluation, and fails if either end of a
filter's versions is ignored. The filters' gain in latency was not measured alone; [the runs of the selective scenario](look-up-joins.md#results) include them.

Each coordinator scans for its own filters, and none is copied from a peer. The background check of cache entries also draws the filters that have applied a delta, and probes them with all keys of a fresh scan.
