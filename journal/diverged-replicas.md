# Remembering a diverged replica

## Problem

A replica with a version above the journal's stops loads into its partition (S10). The master kept that in memory, and forgot
it at a failover or when the replica's node was down. In a scripted simulation a load then reused the version, the node
returned, and its replica voted with one row where the others had two. No report can show that any more.

## Options

| Option | Flaw |
|---|---|
| Quarantine every such replica | After `force-recovery` with an old journal, all three have the version, and it is an acknowledged load. Queries would stop, and `adopt --recover` ignores quarantined replicas. |
| A new replica state | It would need two, since some of these replicas must go on serving reads. |
| Journal a mark, and clear it once the replica looks right | A commit in flight can reuse the version before the mark is journaled, and the replica then looks right. |
| **Journal a mark that lasts as long as the replica, and quarantine it if a majority lacks its versions** | If every replica is marked, only recovery or TRUNCATE ends the stop. |

A version that a majority lacks was never visible, so that quarantine loses no acknowledged load. Repair removes the replica
once its disk has been emptied, or its node is past `dead_node_grace_period`. Its successor has a new id, so the old disk
cannot return unnoticed.

The quarantine is an old record, so it protects a cluster at feature level 1 too. The mark is in memory only until level 2.

The same test found that the second phase of a two-phase load ignored the stop. It is now refused.
