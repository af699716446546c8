# The test of the master's stored epochs and incremental passes

An independent tester (a model) read and tested [publishing in the stored epoch](failover-time.md#publishing-in-the-stored-epoch), [the passes that follow changes](master-background-work.md), the incremental digest, the compressed label
index and [`segments_only`](bugs/index-stalls-partitions.md). No loss and no wrong answer was found. The machine was shared, at a load average of 20 to 100.

## Findings

| Finding | Found by | Fixed |
|---|---|---|
| [Two heat tests passed by their seed](bugs/heat-tests-passed-by-seed.md), and hid two defects | The simulator | Yes |
| [A load waited again for a paused master](bugs/load-waits-for-paused-master.md) after the election | Real processes | Yes |
| The commands held for a node's probe were never answered if the node was dropped meanwhile, so their publications were retried until the term ended | Reading; `FirstHeartbeatTest` failed | Yes |
| The console kept the image of its last refresh, which grows into a second copy of the metadata | Reading | Yes, by a soft reference. No test covers its clearing. |
| No test noticed if `MapDifferences` compared every key | Disabling the skip | Yes: `skipsSharedSubtrees` |
| Under concurrent loads, a stuck partition of an indexed table still stalls the others | Real processes | [Later](bugs/index-stalls-partitions.md) |

**The last one.** A table had four partitions of one replica on four nodes, with two sequential senders for each. Each node in turn was paused for 8 s. Without an index, the healthy partitions kept taking loads.
With one, they stopped for 4.5 to 5.8 s in three pauses, and for the whole pause in the fourth. The likely cause, not confirmed, is that the segment's version budget groups the loads of all partitions: a group waits for its write to the paused node, or
commits and is stuck in all its partitions. `segments_only` helps only loads in different transactions. A fix would keep a partition with late writes out of the others' groups.

**An upgrade of PCollections.** A renamed field fails when the class is loaded, and another meaning of a field fails the comparison with all keys. A tree that shares less would only have been slow, which now fails too.

## What found nothing

| Test on real processes | Result |
|---|---|
| Twelve pauses of the master that end around the election, with killed and paused nodes, a second paused coordinator, DDL and two indexed tables | 2,371 loads exactly once; 1,710 queries whole and monotonic; equal digests; no alert |
| An indexed UNIQUE table with each node paused in turn, and then the master or that node killed | 11,034 loads exactly once; 6,228 look-ups by the index, each whole and current |
| One coordinator at level 3, from 0.3.0 to this release and back, by kills | Every label answered `FINISHED`. The table files had LZ4 after 0.3.0, and Zstandard when 0.3.0 took over again. |

With four nodes, the stored epoch lasts under half a second. **The window of up to 20 s in a large cluster was only read.** In it, the master notices a restarted node only when a command to it fails.
300 simulator seeds had 5,491 commands in a stored epoch and 431 `segments_only` records, without a violation.

Read without a finding: the inputs on which `MaintenanceSchedule` and `MisplacedTabletFinder` depend, `ReplicaIndex` in both directions, the report queue, what the digest's terms leave out, and `segments_only` on commit logs and beside repair.
