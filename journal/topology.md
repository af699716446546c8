# Ownership and topology

## Problem

The next steps toward 1,000 nodes change two decisions: which coordinator does a piece of work, and which node gets a replica or a scan. Neither had one owner.
Coordinators were chosen in four places (load forwarding, deltas, entry copies and jobs), and `ingest` and `result-cache` each built their own `TableOwnership`.
A node's liveness was in the coordinator's heartbeat, its reachability in `NodeReachability`, its penalty in the query dispatcher's `NodeResponsiveness`, and its host and rack in
the master's `FailureDomains`. No class could see all of them, and none knew a node's latency.

## Design

`ClusterContext` has both interfaces. They were defined over the existing behavior, without a change of policy or format.

| `Ownership` (`RendezvousOwnership`) | Asked by | Policy |
|---|---|---|
| `routeLoad` | `LoadForwarder` | Rendezvous hashing of the table id, with [more owners at a high byte rate](large-groups.md) |
| `findDeltaOwner` | `DeltaContext` | The table's first owner, for all its partitions and tablets |
| `listEntryOwners`, `hasBuildPrecedence` | `PeerEntryCopier` | Every healthy peer; the lower address builds |
| `planJobAssignments` | `JobScheduler` | Equal job counts, with the fewest moves |

The first owner is that of release 0.3.0, also where two addresses have equal hash codes; a unit test holds that release's computation. Further owners get only loads, and also
at feature level 3, because any coordinator of either release accepts a forwarded load.

| `Topology` (`ClusterTopology`) | Source | Asked by |
|---|---|---|
| `isAlive` | The master's status, every 250 ms | Replica writes, `PartitionGuard`, scans, the replica check, the console |
| `getHealth` | That, and `penalizeNode` after a failed or slow scan, or failed probes | `ReplicaSelector`, `RemoteFragment` |
| `getUnreachableAddresses`, `isIsolated` | `NodeProber` | Readiness, peers' probes, alerts |
| `isInOwnZone`, `FailureDomain` | The journaled node, and the coordinator's setting | `ReplicaSelector`. Placement and repair use `FailureDomain`, on the image that they plan with. |

`NodeProber` is the former `NodeReachability` with the heartbeat's probes of dead nodes. It and `StallDetectingStorageClient` only measure: no consumer reads them.

## What stays separate

| Class | Why |
|---|---|
| `NodeHeartbeat`, `NodeMonitor` | They are the source of `isAlive`, and also tell nodes the epoch and register them. The master's publishing, placement and repair read them directly. The topology's copy is up to 250 ms older, and after a failover it is the former master's, whereas placement needs a node that *this* master has reached (`isConfirmedAlive`). The grace period of a dead node also starts again with each master. |
| `NodeLinks` | It asks whether two nodes reach each other, by running fragments. Both can be healthy, and only shuffles care. |
| `RepairFailures` | It records the failures of one tablet's replica, and clones between two nodes. One bad replica must not turn scans away from the node's others. |
| `HedgePolicy`, `TransactionBacklog` | They measure the duration of scans and transactions over all nodes, which includes the work and the queues. |
| `FailureDomains` | It keeps placement's weights: a shared host is worse than any number of shared racks. |

## Checks and cost

The simulator is deterministic, so it can show that a refactoring changed nothing. Seeds 1 to 300 gave the same value for each of its counters before and after, and the traces of
seeds 1 to 6 (66,000 lines) were identical byte for byte.

CPU time and allocation of one call, in a loop on a shared machine; the lower of two runs:

| Call | Before | After |
|---|---|---|
| A table's owner, among 3 coordinators | 394 ns, 512 B | 28 ns, 0 B |
| The same among 20 | 1,140 ns, 664 B | 123 ns, 0 B |
| A node's health, among 1,000 with 10 penalized | 12 ns, 24 B | 13 ns, 0 B |

The first version computed each coordinator's rank, on the guess that a quadratic loop over so few would beat a sort. It took 1,910 ns among 20.
`routeLoad` takes 206 to 435 ns and 192 B in all, once for each load: `OwnerCounts` moved unchanged, and keeps byte rates in a Guava cache, which locks a segment.
`listEntryOwners` also builds a list, before calls to each of its members.

## A flapping owner

On 336 nodes, one of six coordinators lost 56% of its CPU to other tenants. It failed and passed its peers' probes 50 times. Each change moved its tables' loads and deltas, every coordinator had 160 to 480 gaps,
and the cache rebuilt entries by scanning billions of rows. A longer local penalty would leave each of its tables with five writers and no common owner. So heartbeats report failed probes, and `FlapDetector` suspends
the coordinator in the master's status, from which all compute the same new owners. It needs two reporters, since the slow one also sees its peers fail, and a repeated failure, so one pause suspends nobody.
A new master forgets suspensions. `FlappingOwnerTest` covers this in the simulator; **the gain on real machines is not measured.**

## What to build behind them

**Ownership**

All but the second have [since been built](query-owners.md).

1. **Balance by load.** `routeLoad` already sees each table's bytes. Send those rates in the coordinator's heartbeat, and let the master's status return weights, with a lower one for
   itself, and overrides for the hottest tables. All coordinators must use the same inputs, so this needs a `Feature`; below it, keep the present hash.
2. **Divide a table's deltas.** `findDeltaOwner` gets the partition id and ignores it. An owner for each bucket also needs `ChunkPusher` and `DeltaFetcher` to split their messages.
3. **Move without a stall.** A new observer takes its tables as soon as it serves, with no deltas. Raise its weight gradually.
4. **Large entries on few coordinators.** `listEntryOwners` then needs the entry as a parameter, and queries need a route to the owner.

**Topology**

[Zones](zones.md) are built, and a node that fails its probes is now avoided before a scan fails on it. The probes' latency was removed, because no policy read it: among 1,000 nodes it followed a change only within minutes,
and `ScanMeter` has [samples of real scans](heat-placement.md#scans). Writes still read only `isAlive`, since they go to every replica.
