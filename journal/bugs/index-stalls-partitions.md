# A stuck partition of an indexed table stalled the others

Found by independent testers (models) of the [secondary indexes](../secondary-indexes-test.md) and [the master](../master-test.md), before any release.
All partitions write one segment, which tied them together in three ways.

| Cause | Fix |
|---|---|
| A segment's versions become visible in order. A transaction that was stuck in one partition held its version, and every later load waited. | After 600 ms, if its segments have their majorities, the master journals `Visible` with `segments_only`. An early entry names a key that no query finds yet, which is as harmless as the entry of a deleted row. |
| Each further stuck transaction waited for its own retry timer, up to 320 ms. | A release triggers the next. |
| The queue treated the segment as one of a load's partitions. So loads of different partitions joined one group, and groups committed in one order. A group waited for its write to the stuck partition, or committed and was then stuck in all its partitions. | Segments only limit a group's rate of versions. Groups that start together write their entries in one transaction without rows (`SharedIndexEntries`), beside their rows, and each commits once it is visible. |

## Options for the groups

Only the last was built.

| Option | Why not |
|---|---|
| Split a group whose write is late | It does not help a group that has committed, which was one of the four pauses below. |
| Make a part of a transaction visible | A label's state, and the result cache's changes, belong to the whole transaction. |
| Separate transactions, each with its own entries | A replica merges 16 versions a second, so each of 100 busy partitions would get one in 6 s. |
| A shared transaction for the entries | Chosen. It needs no new record: replay already accepts entries without rows from a build, refuses them if a segment was purged, and believes a commit's list of maintained indexes. |

It costs a second commit and publish, so a group that starts alone keeps its entries in its own transaction. While four groups that started in the last 62 ms are running, further ones wait for each other.
A group that may look up keys never shares, which includes a [retry on a table with a SUM column](split-retries.md). If the shared transaction fails, its groups are retried, without a segment that has lost its majority.

An earlier idea was to let a later transaction's evidence cover the segment's earlier versions. But with a counter for each tablet it covers only its own buckets, and repair
assumes that the versions of an unfinished transaction are above the visible ones.

## Measurement

Four partitions and the segment had one replica each, on five nodes of a shared machine. Each partition had two sequential senders, and each node in turn was paused for 7 s. One run of each build:

| | Before | After |
|---|---|---|
| Longest gap between the loads of a healthy partition, in four pauses | 4.8; 5.0; 4.9; 7 s | 0.09; 0.09; 0.09; 0.1 s |
| The same while the segment's node was paused | 7 s | 4.8 s |
| Without a fault: loads a second; p50 / p99 in ms | 126; 62 / 94 | 123; 63 / 113 |

The index found every acknowledged row in both runs.

**Remains.** A transaction that has committed rows and entries together stays stuck while the segment lacks its majority, like one that has written any other such tablet.

**Tests.** `SharedIndexEntriesTest` and `SharedSegmentTest` failed before the fixes. The simulator's seeds from 3,000,000 send bursts into single partitions, because 30 seeds with indexes had only 8 shared transactions.
100 of them had 689, and no violation. With rows that did not wait for their shared entries, 3 of 12 seeds and three unit tests failed.
Its rule for atomic visibility lets a segment be ahead, and requires that no other write is visible after `segments_only`.
