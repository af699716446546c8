# Maintenance of storage nodes

## Problem

A trial of the release as a new user found that nothing says when the next node may stop, that a node's restart ended a running export, and that a node at a new address got `WRONG_NODE` and was rebuilt.
`DECOMMISSION` copies everything, and only the loss of a [whole zone](zones.md) kept replicas beyond `dead_node_grace_period`.

## Design

| Decision | Alternative | Why |
|---|---|---|
| A drain is a flag of each node. A rack expands to its nodes. | A flag of the rack | One rule for nodes, racks and zones, as for `DECOMMISSION`. A node that is tagged later is not drained. |
| Loads still write to a drained node | Doris's `disable_load` | It would fall behind before it stops, and its tablets would run on two replicas for longer. |
| `DRAINED` ranks between `PENALIZED` and `DEAD` | Never to read it | A query should not fail beside a replica that works. |
| A postponed node is retained like one of a lost zone | A longer grace period | The zones' rules already restore a tablet's majority if more nodes die, and limit the compaction that would force whole copies. |
| The end of a postponement is a journaled time | A duration from each new master, like the grace period | Failovers would extend it without bound. A skewed clock only moves the start of a repair. |
| The safety check asks the nodes, from the statement's coordinator | The master's count of pending tablets | That count follows reports, so it is 0 just after a node has returned, and it cannot name anything. The master's loop does no work for the check. |
| Other drained nodes count as stopped | Only dead ones | Two operators who drain different racks would both be told that it is safe. |
| Only fragments that have returned a page and have more are unsafe | All running ones | The others are retried, and under traffic there is always one. Small scans do not touch the counter. |

**A current replica under load.** A version is visible once a majority has it, so at any moment some third replica is a few milliseconds behind. The check pins an image, waits 250 ms, and compares the nodes with those older versions.
It takes the layouts from the newest image, and the staged transactions from an image after the nodes' replies, since a node may have published one meanwhile. It works in rounds of 4,096 tablets, which bounds its memory at 8 MB.

**A copied disk.** The statement probes both addresses with a heartbeat that changes nothing (H3), and refuses a copy while the original answers. That is only a courtesy: an original that is paused or cut off
looks stopped. Safety comes from the record, which registers the new process together with the address, so no acknowledgment of the original counts afterwards (S3). The copy is then an old disk, which repair already handles.
The master cannot find a moved node by itself, because no message of a node has its port.

## What we got wrong

The first version kept all rebalancing away from tablets with a drained replica. With three racks, a partition that is created during the first drain has two replicas in another rack. Draining that rack then
blocked the move that would have made it safe, so the documented procedure would have waited for ever. The benchmark did not show it; we found it by reading. `DrainTest` has the case.
That fix still [left out logs and young partitions](bugs/drained-rack-never-safe.md).

## Measurements

`benchmark production --fault NAME --nodes 6 --peak-factor 1`, one run each, with 3 coordinators and three zones, on 12 cores of a machine whose other cores were saturated by builds.
A p99 is that of the worst 5 s from the fault on, in ms. No load or query failed or was refused, and every answer was verified.

| Fault | MB/s, queries a second | Load p99 (10 s before) | Query p99 (10 s before) | Longest stall | All zones restarted in |
|---|---|---|---|---|---|
| `rolling-restart`, with 8 s between zones | 20, 120 | 969 (662) | 184 (98) | 407 | 31 s |
| `drained-restart` | 20, 120 | 834 (545) | 138 (121) | 445 | 17 s |
| `drained-restart` | 38, 240 | **2,771** (1,096) | 303 (155) | 342 | 27 s |

The differences between the first two are probably noise. What the procedure gains is that it waits exactly as long as needed: 1.0 s before the first zone, and 5.9 and 2.6 s while the previous one caught up.
**The third run misses the goal of 1 s**, as did the 10 s before its fault. We suspect the 12 cores, on which the restarted nodes' JVMs also compile again, but did not profile it. No run was at the full rate.

On an idle cluster of three nodes, `SHOW STOP SAFETY` for one zone took 0.37 to 0.48 s with 8,000 tablets and 0.77 s with 80,000, including its 250 ms and the client's start. Its rounds are sequential,
so millions of tablets will take tens of seconds; that is not measured.
