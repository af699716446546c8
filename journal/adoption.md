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
all that, and then bucket pruning skips rows and UNIQUE keys duplicate. So the check also reads 16 rows from two tablets
of each partition and routes them again: 0.7-2.2 s for 9,000 partitions. Two more manifests pass a version comparison and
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

## Maintenance under traffic

`MaintenanceTest` decommissions a node, adds three, replaces a voter and restarts all coordinators. It led to three changes:

- SIGTERM cut off the loads in flight. The driver's retries hid that, so the test now also sends a load that is not
  retried, and the HTTP server drains.
- Dropping a running voter refused one load after a 10 s wait: a non-member gets no read barrier. The documented
  procedure, and the test, now stop the voter first. A voter that is dropped while it runs still behaves that way.
- With count and size balanced as one sum within 10%, replica counts were still more than 10% from the mean after 180 s
  in two of four runs. Also requiring even counts before stopping did not help (one run).
  A tolerance of 4%, and moving an even sample of
  partitions instead of idle ones first, did: 480-545 replicas on 7 nodes. In that run, write and storage rounds undid
  part of each other's work about five times before both stopped.
