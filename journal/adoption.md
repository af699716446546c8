# Adopting a live tier

The tier holds 1.2 PB and cannot be reloaded. Its nodes know ids, versions and schemas, and nothing of names, bounds,
bucket order or labels. Those come from the old coordinator's manifest, which may be wrong, and which is outdated the
moment that coordinator commits again.

## How the metadata enters the journal

Only the last option was built; the others failed on paper.

| Option | Why not, or why |
|---|---|
| Write a first snapshot into each voter's data directory | Fastest for labels. But the operator must copy identical files to every voter, and voter recovery would have to tell "imported" from "old disk". |
| Apply the catalog record by record | The master starts to repair and publish from half a catalog, and an interrupted import needs an undo. |
| One record with everything | Labels are unbounded. |
| **Stage labels and image chunks in the history store; one record installs the image** | Atomic and idempotent. Chunks are keyed by their hash, so two attempts cannot mix. The chunks stay behind as a few MB of garbage. |

After that record the master restarts its term, which gives it the new epoch offset and reuses the failover path for
heartbeats and unfinished transactions. Adoption has no publishing code of its own outside `--recover`.

The fence keeps no file. Its epoch is a multiple of 2^32 and its master address a new coordinator's, so any later command
can read from the nodes whether, and for whom, they are fenced.

## What `GetReplicas` cannot show

The first design compared only ids, versions and schemas. An exporter that sorts tablets by id instead of bucket passes
all that, and then bucket pruning skips rows and UNIQUE keys duplicate. So the check also reads rows and routes them
again. At first it read two tablets of each partition (0.7-2.2 s for 9,000 partitions on 300 nodes), and the guide warned
that one pair of swapped buckets could pass. That warning hid wrong answers. Now it reads 8 rows of every tablet, 128
tablets per fragment: 8.4 s for 180,000 tablets on only 3 nodes of a busy 8-core VM. Two more manifests pass a version comparison and
lose rows: one that omits an unpublished transaction but lists its label, and one that lists only some of a
transaction's partitions. The staged rowsets refute both.

## A node that was not reached

Marking its replicas as catching up is not enough. The old coordinator can publish its own version 43 there; once the new
journal has a version 43 too, the replica looks current and is promoted with other rows. Quarantining all its replicas
is safe and copies the whole node. Instead the node's record keeps the versions at the adoption, and the master compares
against those once. A node with about 1,800 replicas voted again 3.7 s after its start.

## Recovery from an outdated manifest

Importing half-published transactions as committed needs one order that fits all partitions, and the nodes do not always
determine one; a cycle would block the publisher for ever. So the command publishes them itself and imports everything
as visible. Three cases needed more:

- A transaction published in one partition and only staged in another gets the next version there.
- A staged copy can also be left over from a transaction that was published and then merged, which erases its id.
  Publishing it again duplicates rows. A merged transaction was visible, so only a minority can still have it staged. With
  a node down the count can be undecidable, and the command refuses rather than guesses.
- A version that no node has published, below one that some node has, cannot be attributed. An empty rowset fills it.

Two mutations confirm that the tests can fail: without the quarantine of a returning node's replicas `CutOverTest` fails,
and if every staged copy is published `RecoveryTest` finds other rows in its merged table.

## Where the time goes

The guess was that listing 540,000 replicas would dominate. It takes 0.6-1.4 s. Of 49.8 s and 31.7 s from the fence to the
first visible load (300 nodes, 180,000 tablets, shared 32-core VM at load 22-52), a million labels took 26.5 s and
18.7 s. The import runs at 50,000-70,000 labels a second, with one record in flight. Three days of the customer's loads
are 17 million labels, so by extrapolation five to eight minutes without loads. Pipelining would gain a small factor;
`adopt preload` moves the labels out of the outage altogether. It was not timed at that size.

With every tablet sampled and the changes below, one more run took 46.0 s and 33.8 s, and the export 17.0 s instead of 18.

## The operator's interfaces at the customer's size

300 tables, 180,000 tablets with one replica on 3 nodes, one coordinator, and a million random labels for the commands.
The 8-core VM had a load average of 28-80, so CPU time is the steadier figure.

| | Measured |
|---|---|
| `/metrics`, `/console/overview` | 11-24 ms and 14-36 ms after the first two requests |
| `/api/health`, `/api/ready`, `/console/label` | 3-20 ms |
| `adopt fence` | 4-5 s of CPU, most of it reading the manifest |
| `adopt run` | 47-55 s; 25-28 s of the coordinator's CPU, mostly replaying labels |
| `export` | 25 and 34 s of the coordinator's CPU; 20-22 s after the change below |

Labels were the worst gap. The export looked up each label's transaction twice. Reading it once was expected to halve the
time, and did not; presumably the second look-up hit the block cache. The next section removes the other one.

`cluster status` with a paused coordinator took 2.8-2.9 s, of which 1 s was that one's timeout. Reading the process state
first gives 1.8-1.9 s. A class archive saved about a fifth of the CPU time and was not kept: picocli's classes stay out of it.

## Exporting and importing labels

The customer adds 5.8 million labels a day, and both commands took 17 s per million. A profile showed one cause in each: a
RocksDB read per key.

- **Export.** Over 80% of the samples read a label's transaction, for its table and for whether it had aborted. A label now
  stores both if its transaction has committed, which is final. The labels of two-phase loads and of older data directories
  lack these fields and are still looked up, so no format version changed.
- **Import.** About half of the replay thread read each key for earlier versions to keep. No image can refer to an imported key
  before the last step, so the import now overwrites. Keys also became flat byte strings that are inserted in order.

The runs had 3 million random labels with one transaction each, one coordinator with a heap of 512 MiB, and 128 MiB for the
command. They alternated on an 8-core VM at a load average of 32-53, so CPU time is the steadier figure. Each export had
exactly the imported labels.

| Seconds | Before | After |
|---|---|---|
| `export` | 90.9, 105.5, 102.8 | 17.4, 17.1, 16.8 |
| Its coordinator CPU | 70, 76, 78 | 7, 12, 12 |
| `adopt run` | 84.2, 108.7, 82.5 | 35.7, 42.9, 35.2; 54.7 under the profiler |
| Its coordinator CPU | 68, 71, 74 | 39, 36, 41 |
| Of that, the replay thread (profiled runs) | 44, 44 | 15, 15 |
| The command's CPU | 24, 25, 27 | 12, 15, 15 |
| Peak resident memory of the coordinator, MiB | 947-1,001 | 899-956 |

| Smaller change | Its own gain |
|---|---|
| The optimizing compiler for these commands | The pass that checks the labels takes 3.1 s instead of 8.9 s. An earlier trial with a million labels had shown no gain, and `export` shows none at this size. |
| Four import records in flight, in place of a thread that parsed ahead | Not measurable at this load: 27-34 s, and 44 s profiled, against 44 s, and 27 s profiled. It was kept because it replaces hand-written prefetching. |

The import's profile is now flat: two keys per label are encoded, inserted, flushed and compacted. Both commands stay linear
in all labels ever loaded. At these rates a year of the customer's, 2.1 billion, would take over 3 hours to export, as about
210 GB, and 7 hours to import. An export of only the labels since the last one was not built.

## Going back

The guide said to stop the loads, export, and stop the coordinators. Writing `RollbackTest` showed that a move, a dynamic
partition or a late load could still outdate that export, and that stopping the master starts a higher epoch. Stopping the
other voters first freezes the journal, and the master's own copy has everything that it acknowledged.

## Maintenance under traffic

`MaintenanceTest` decommissions a node, adds three, replaces a voter and restarts all coordinators. It led to three changes:

- SIGTERM cut off the loads in flight. The driver's retries hid that, so the test now also sends a load that is not
  retried, and the HTTP server drains.
- Dropping a running voter refused one load after a 10 s wait: a non-member gets no read barrier. It now
  [drains first](coordinator-restart.md).
- With count and size balanced as one sum within 10%, replica counts were still more than 10% from the mean after 180 s
  in two of four runs. Also requiring even counts before stopping did not help (one run).
  A tolerance of 4%, and moving an even sample of
  partitions instead of idle ones first, did: 480-545 replicas on 7 nodes. In that run, write and storage rounds undid
  part of each other's work about five times before both stopped.

## A cut-over of 300 nodes

One run with 300 nodes, 3 coordinators, 180,000 tablets in 9,000 partitions, 990,000 rows and a million labels, all on
one 32-core VM that other work shared. In the first adoption one node was down, one lagged on all its replicas, and the
old coordinator kept sending orders. The second adopted Yardmaster's own export, which took 17 s to write. All rows were
equal before and after each.

| Step | Seconds |
|---|---|
| `adopt fence` | 6.9 |
| `adopt run` | 36.0 |
| Of that, importing the labels, which `adopt preload` avoids | 17 |
| **From the start of the fence to the first visible load** | **46.0** |
| The same in the second adoption | 33.8 |

That run predates the current label import and export, which are [2.4 and 6 times as fast](#exporting-and-importing-labels).

```sh
bin/yardmaster --help   # builds the launcher's jars
YARDMASTER_SKIP_BUILD=1 bin/mvn -pl :adoption -am test -Dtest=CutOverBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
  -Dnodes=300 -Dtablets=180000 -Dlabels=1000000 -Dyardmaster.lib="$PWD/distribution/target/lib"
```
