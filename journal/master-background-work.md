# The master's work follows change, not size

## Problem

On 1,008 real nodes, `master-background` used a fifth of a core with a million tablets, and a whole core with two million, also without traffic. G29 allows, at 3 million
tablets and 30,000 tables, 1 µs for each reported replica and a tenth of a core for all other background work.

## The benchmark

`MasterBenchmark` runs the production master, with the rest of `Master.start`, against 1,000 stub nodes. The image has 9.0 million replicas in 317,000 daily
dynamic partitions. Each thread's CPU time and allocation are exact, and flight recorder samples divide them among the classes that started the work. Raft, sockets, jobs, metrics and the console are not in it.

```sh
bin/yardmaster --help && bin/mvn -pl :master -am test-compile
java -XX:+UseCompactObjectHeaders -Xmx6g -cp 'coordinator/master/target/test-classes:distribution/target/lib/*' \
  io.yardmaster.master.scale.MasterBenchmark scratch/master 1 4 idle reports reports loads failover   # 0.1 instead of 1 takes 30 s
```

All figures are from a shared 32-core machine at a load average of 15 to 55, which inflates CPU time through the caches. Each is from one run unless it lists several.

| Activity | ba6fa5e4: cores | MB/s allocated | Now: cores | MB/s allocated |
|---|---|---|---|---|
| Placement scan and rebalancing | 0.213 | 8 | 0.022 | 16 |
| Dynamic partitions and other maintenance | 0.067 | 69 | under 0.001 | |
| Heartbeats, probes, heat and the rest | 0.026 | 2 | 0.028 | 2 |
| **All, idle and without reports** | **0.306** | 79 | **0.050** | 18 |
| The digest, at 20,000 loads a minute | 0.170 | 141 | under 0.004 | |
| Heat, at that rate | under 0.02 | | 0.018 to 0.034 | 3 |
| **A reported replica** | **6.2, 6.5 µs** | | **0.7, 0.6, 0.7 µs** | |

The loads themselves take another 0.3 to 0.4 cores, on the loop and in replay.

Each row has its own change, so the rows are the changes' gains by themselves. With a report from each node every minute, ba6fa5e4 needed 1.0 cores for reports alone, as on the real cluster.

## Finding what has changed

Every consumer needs the partitions or tables that differ between the image that it saw last and the current one.

| Option | Verdict |
|---|---|
| Replay lists the changed ids, and the state machine keeps a log of them | Each consumer needs a cursor and a second path for a log that was trimmed or replaced by a snapshot. A write that bypasses the list is missed silently. Not built. |
| Walk both maps, and compare the values' identities | Still reads 317,000 tree nodes for each report under load. Not built. |
| A persistent map of our own | The cleanest, but it changes a type that most modules use. Not built. |
| **Skip the subtrees that both maps share** | Chosen: `MapDifferences`. It has no state, and works between any two images, in either direction. |

The cost is that it reads four private fields of PCollections. A version with other fields fails when the class is loaded, and so in `MapDifferencesTest`.

## Replicas by node

`ReplicaIndex` has, for each node, its counts and a sorted array of its partitions: 8 bytes for each group of replicas, or 18 MB here. It is immutable, so the loop and the background thread
share it. Every coordinator advances it each second. Before, a new master counted all replicas on its event loop while the loads waited.

The placement scan examines a partition when its layout or the state of one of its nodes changes, and for as long as it has a finding. The rebalancer takes its totals from the index, and
draws its sample through it. What remains of that row is the evaluation of 512 partitions every 3 s, whatever the cluster's size.

## Reports

[An earlier entry](metadata-scale.md#reports) rejected scanning each node's partitions, and chose a look-up for each replica. That look-up descends a tree of boxed keys, and the size meter did it
a second time. With 317,000 partitions its lower levels are in no cache.

| Option | µs for each replica, with decoding |
|---|---|
| Two look-ups in the image's tree | 6.2, 6.5 |
| Scan the node's partitions, which a hash table finds; the size meter gets the matches | 1.0, 1.0; later at most 1.1, 1.0, 1.0 |
| **The same, reading 64 partitions' arrays in short loops first** | 0.6, 0.7, 0.6; later 0.7, 0.6, 0.7 |

We expected decoding to be next, and planned a decoder into primitive arrays. The profile gave it about a tenth, and half to cache misses on the partition, its counters and its layout. Each depends on the previous
one, and the loop's body was too long for the processor to reach the next partition's.

**The goal is missed for random placement.** If each tablet has its own nodes, as an adopted cluster may have, nearly every replica is in another partition, and costs at most 1.7 µs. The next step
would be to store the slots in the index, so that a layout need not be scanned.

Encoded reports wait in a queue of 32 MiB; before, one of each node could wait, which is 450 MB here. A node sends a refused report again after 5 s. The master fetches the reports of at most 8 returned nodes at a time.

## Other passes

| Work | Before | Now |
|---|---|---|
| Dynamic partitions, segments, abandoned tables | Every table every 5 s | A table when it or one of its segments changes, or its period ends (`MaintenanceSchedule`) |
| [The digest](metadata-digest.md#following-changes) | The whole image every 30 s | The changed tables and partitions, from level 4 |
| The catalog's size | On the loop, at a term's first `CREATE` | In the background, at its start |
| The console's tables | Every tablet, for each refresh | The changed partitions, and all again when a node dies or returns. Not measured. |

## What still follows size

- Once in each term, in the background: the first placement scan, the catalog's size, and the search for half-created partitions.
- The console sends a row for each table. The job scheduler reads the list of tables after each change to the catalog, at most four times a second.
- `CatalogLimits` measures the catalog on the loop before it refuses a command.
- Heartbeats, heat and the status that each coordinator fetches follow the number of nodes.
