# Zones, and faults under production traffic

## Problem

The target has 1,000 nodes in three zones. Placement knew only hosts and racks, and `dead_node_grace_period` treated each node alone, so a zone's outage would have started a copy of
a third of the warehouse onto the two zones that already carry all traffic. The fault scenarios existed only for small loads.

## Design

| Decision | Alternative | Why |
|---|---|---|
| A zone is one more term in `FailureDomains`' penalty, between host and rack | A rule of its own | Placement, repair, both balancers and the order of removal all read that penalty. Redo logs copy a tablet's nodes, and index segments are placed like partitions. |
| `ZoneMonitor` changes only `isDraining` | Changing `isExpired` too | Whether rows count as lost, or a node as usable, does not depend on why it is dead. |
| Lost means more than half of the zone's nodes, and at least two | All of them | An outage rarely takes every node. With one node for each zone, ordinary repair would never start. |
| The last nodes of a returning zone get a new grace period | None | They have been dead for hours, and would be replaced as soon as half of the zone was back. |
| `DECOMMISSION ZONE` expands to the existing command | A journaled flag | No new state, and cancelling and the check of the remaining nodes exist. The nodes must return with empty disks. |
| New partitions get three replicas in the live zones | The third on a dead node | They survive one more failure. The rebalancer later moves one replica, which holds only versions of the outage. Such a placement is not reused. |
| Only small tablets are read in the coordinator's zone | All | Coordinators in three zones would put every replica into the page cache, which [has collapsed before](replica-choice.md#one-preferred-replica). The gain is not measured: we had no zones with a delay. |

A tablet without a majority outside the lost zone [gets one back](bugs/lost-zone-blocks-loads.md) after the grace period.

**"Only the versions written meanwhile" holds only within `stale_rowset_retention`.** After that, if the source has merged the first missing version with an earlier one, the node copies the whole replica (C2).
Only stopping the compaction keeps a boundary between rowsets, which the master [now does for six versions](zones-test.md#what-a-returning-zone-copies). Tablets without a write are never copied.

## Repair with many nodes and large replicas

**A zone caught up one node at a time.** Reports arrive by node, and the queue kept that order, so all 64 repairs waited for one destination's six clone slots and its 50 MB/s. `TabletQueue` takes tablets in the order of their hashes.
In the simulator, with three returning nodes, 600 tablets and clones of 1 s, that took 38 s instead of 82; the slots allow 33. The gap grows with the zone's nodes, until `max_concurrent_repairs` limits it, at 3.2 GB/s by default.

**A real clone** moved a replica of 1.3 GiB in 31 s from the statement to the node's removal, which is the node's `clone_bytes_per_second`. 236 loads into that tablet meanwhile took at most 34 ms. The timeout assumes 2 MiB/s, so it is ample.
It was too ample for a gap: no order ends a clone, and the node refuses a second one, so a source that went silent would have kept a voter of 5 GB behind for 40 minutes, while loads needed it.
The first attempt now has time only for the missing rowsets. We found that by reading, and only a unit test covers it. A new replica's clone from a silent source still waits for its whole timeout.

## Faults

`benchmark production --fault`, one run each, at a constant 20 MB/s and 90 queries a second, with 3 coordinators and 3 or 6 nodes on 12 cores of a shared machine. Times are in ms; a p99 is that of the worst 5 s from the fault on.
No load or query failed or was refused, and every answer was verified.

| Fault | Load p99 | Query p99 | Longest stall | Remarks |
|---|---|---|---|---|
| None: the 10 s before each | 229 to 530 | 26 to 110 | 141 | |
| The master's zone is lost for 40 s | 329 | 406 | 468 | No new replica |
| It returns | 534 | 97 | 268 | 325 clones |
| The nodes restart, a zone at a time | 534 | 132 | 189 | 441 clones |
| The master is killed | 454 | 409 | 438 | |
| One node runs a fifth of the time | 569 | 46 | 157 | |

The others ran at 10 MB/s, while builds kept the machine 70 to 85% busy.

| Fault | Load p99 | Query p99 | Longest stall | Remarks |
|---|---|---|---|---|
| Another coordinator is killed, with 10,000 connections | 773 | 490 | 315 | |
| The senders return after 20 s | | 322 | | The backlog drained in 2.8 s |
| The master is paused for 5 s | 7,778 | 5,329 | 1,380 | **Misses its goal** of 1,200. The load p99 was 1,667 before it. The master's own clients wait for it. |
| All coordinators restart | 31,097 | 19,411 | 13,761 | **Misses its goal:** 30 s later the p99s were 1,532 and 510. [On cores of its own it is met.](zones-test.md#all-coordinators-restart) |

A first attempt ran two clusters with a peak on those 12 cores. The load p99 was 1.2 s before any fault and up to 2.7 s in the peak, so it measured the machine. **No fault has been measured at G20's traffic.**

## The driver

**Lag.** On many machines, drivers at 120 MB/s had a lag p99 of 150 to 280 ms, on 1.2 of 8 cores. Against a server that discards the bodies, the same rate gave 12 ms here, with no collector stall and no safepoint above 20 ms.
So the driver's own work is not the cause. Those machines were new, and the lag appeared only in runs in which the driver's memory grew above 2 GB, so we suspect first-touch page faults, and `run-machine` now allocates 8 GiB at the start.
That is not confirmed. Queries also no longer take the lock that planning a large load holds, and one driver instead of all polls the nodes.

**Long runs** need to delete data. Advancing the date every 20 s would make every hot partition new all the time, and dropping only what no query reads would free nothing. `PartitionTruncator` instead sends a day's loads to another day,
waits for the open ones, and truncates it. The checker replays that as a load that removes rows, so answers around it are checked too: a run with 153 truncations and a lost zone verified all 7,110.
