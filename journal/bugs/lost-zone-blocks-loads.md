# A lost zone stopped the repair that loads needed

Found by an independent tester (a model). Each case was worse than the same cluster without zones. No data was lost.

## Tablets without a majority outside the zone

`ZoneMonitor` retained every replica of a lost zone, on the assumption that each tablet has two others. That is false for tables that were created during another zone's outage,
for nodes that were tagged recently, for `replication_num` 2, and for two zones. Such a tablet kept a single copy and refused loads until an operator acted, and one such tablet fails nearly every load of its table.
Maintenance of one zone after the other is enough to reach that state.

`NodeStates.blocksMajority` now decides for each tablet: after the grace period, a retained replica counts as draining while the others are no majority. So repair replaces one of two, and then stops.
With two zones that copies a sixth of the replicas, which we accept because the warehouse takes no loads otherwise. Rebuilding both would have copied a third.

## A zone that was not lost

Every dead node counted. A zone of three was lost for good once its second node died, even if the first had been replaced a month before: its replicas were never rebuilt, and the live node got no new ones.
`ADD BACKEND` of more nodes than a zone has, before they were started, did the same, and new tables then had two replicas in another zone.

Nodes that have never answered no longer count. Dead nodes without replicas count only if the whole zone is dead, which keeps a zone with few tablets from being copied.
The gauge applied the rule a second time, without the replica counts; it now reads the master's result.

## A full disk in another zone

Rebalancing skipped every tablet with a dead replica. That used to end with the grace period, but with a lost zone it is every tablet, indefinitely. A disk above the watermark was not relieved, and once it was full its tablets would have had no majority.
`Rebalancer` now moves such tablets off a full disk, and for no other reason.

## Tests

`ZoneTest`: `restoresMajorityOfTabletsWithTwoReplicasInLostZone`, `acceptsLoadsAgainAfterLossOfOneOfTwoZones`, `replacesNodesOfOneZoneThatDieOneAfterTheOther`, `usesZoneWhoseNewNodesHaveNotStarted` and `relievesFullDiskOfAnotherZoneWhileZoneIsLost`.
On real processes, tables were created while one zone was down, and the next zone stopped as the first returned. Two of four tables still refused loads 17 s after the grace period, with no repair pending; without the first outage, or with the fix, none did.
When two of a zone's three nodes died 18 s apart, with a grace period of 5 s, 19 replicas stayed on the second; with the fix, none.
