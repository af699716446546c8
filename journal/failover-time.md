# Where the time of a failover goes

## Problem

After a master was killed, loads stalled for 0.27-0.78 s on 30 nodes and 1.39 s on 300. Under CPU starvation masters changed
without a fault, and one stall lasted 12 s. We listed every timer and retry between the last heartbeat and the next visible load,
and logged class loading through a failover.

## Elections that could not end

Two causes each left a test cluster without a master for the whole 40 s of a test. Either would explain the 12 s stall, and so
would the cold code below. That run's logs were not examined, so we do not know which it was.

1. Votes ran on virtual threads, behind all client sessions.
2. A candidate gave up after 300-500 ms, because we had shortened the library's one timer setting in order to notice a dead leader
   sooner. A vote took six fsyncs in a row: three writes of the member file, each with a rename.

The candidate now has the whole `election_timeout`, and a random addition that grows with each failed election. The member file is
overwritten within its first sector, which makes three synchronous writes without a rename.

## Noticing the fault

The follower's check now has its own period, 50-150 ms. A member also adds its own latest stall to the timeout: after a pause of
the whole machine, each used to find the others silent. `JournalBenchmark`, one run each, on an 8-core VM with a load average of
30 to 50:

| | Killed: median (worst) of ten | Paused | New terms in a minute of random stalls |
|---|---|---|---|
| Before | 447 (953) ms | 968 (1,206) ms | 3 |
| Short period; of two crossing pre-votes only one is granted | 559 (844) ms | 905 (1,370) ms | 0 |
| And no pre-vote just after granting one | 410 (616) ms | 897 (983) ms | 0 |

The short period makes both followers stand at nearly the same time, and the longer candidate timer makes a split vote cost more.
We first thought that only crossing requests needed a tie-break. Then two of six cluster runs were without a leader for over a
second, probably because a slow member had not yet read its granted pre-vote when the other's request arrived. With both rules,
20 failovers took 20 terms.

## From the election to the first load

| Cost | Grows with | Change |
|---|---|---|
| Two new connections per node | nodes | `ConnectionWarmer` keeps them open on every coordinator. |
| Commits that arrived before `BeginEpoch` had committed were refused, and backed off. | | The master holds them. |
| Publishes overtook the first heartbeat, got `FUTURE_EPOCH` and backed off for up to 320 ms. After 600 ms each of their tablets was checked for repair. | nodes, loads | `PendingCommandQueue` holds a node's orders until its heartbeat has ended. |
| A healthy follower failed its peers' probes while it knew no leader. Their forwarded loads were then written twice, and the label conflicts aborted whole groups. | loads | The probe waits for the election. |
| About 280 classes and lambdas were loaded one after another, most on the master's loop. | CPU contention | `MasterWarmUp` |

The first four were [later measured one by one](failover-changes.md), and holding commits was removed. Reports were a wrong guess: only their envelope is decoded on an I/O thread, and one
background thread compares them. Nothing on the loop scans the tablets at the start of a term.

### Cold code

A coordinator that has never been master has never run the master's code. Preloading classes would not link its lambdas, which
are about half of them. So each coordinator commits 250 loads through a master with stub nodes and a stub journal when it starts.

One kill per run, alternating, with 6 nodes on an 8-core VM at a load average of 46 to 87:

| | From `BeginEpoch` to the last first heartbeat, ms | Longest stall, ms |
|---|---|---|
| Before all changes | not logged | 1,886; 887; 3,576 |
| Without the warm-up | 456; 1,646; 4,806 | 1,767; 5,201; 9,042 |
| With it | 156; 845; 150 | 1,970; 2,127; 1,436 |

These runs precede the second pre-vote rule, and the machine's load varied too much to rank the first and last rows. They do show
that cold code alone can cost seconds under starvation. The middle row may also be worse than the first for a reason: with
`PendingCommandQueue`, the cold heartbeat and publish paths run in sequence. One further run with the warm-up, at a load average of 35,
stalled for 377 ms. The Raft library's leader code and the report path are still cold.

## On 300 nodes

One run each on `customer`, from the new master's log:

| Milliseconds until | After a kill was noticed | After giving up on a paused master (about 0.9 s) |
|---|---|---|
| Elected | 109 | 50 |
| Epoch journaled | 164 | 127 |
| All first heartbeats ended | 333 | 331 |

Only the last step grows with the nodes: each must fsync the new epoch before it replies.

On ceb1c54, two kills stalled loads for 523 and 556 ms on 300 nodes, and for 166 and 218 ms on 6. Two pauses gave 1,178 and
1,160 ms against 688 and 857. So the 2 s of G5 hold, but its ratio of 1.5 is missed after a kill (2.8) and just reached after a
pause. On one VM, 300 nodes share a disk and 32 cores for that fsync and for the report that each then builds; 1,000 nodes
on 16 machines stalled for 449 ms.

## Spacing the first heartbeats

Of the three phases above, only the heartbeats' grows with the nodes. A node answers a new epoch with an fsync and then a full report
(T2), in code that it seldom runs, and the waiting loads compete with 300 of those although they need a few dozen nodes.

| Option | Verdict |
|---|---|
| Remove backoffs and new connections | The [first attempt](failover-changes.md): about 50 ms, within the noise |
| At most 32 first heartbeats in flight, the needed nodes first | Rejected on paper. A report is built after the reply, so the limit would not pace it. |
| **A node's first heartbeat leaves when an order needs it, and otherwise 3 ms after the previous one** | Chosen (4cfbeec), with all sent within a second (d2b5baa) |

Alone, that would delay writes, which other coordinators send with the new epoch. So a write that gets `FUTURE_EPOCH` is repeated in
the node's stored epoch. It is then the same as a write from before the failover: it only stages a rowset, and the new master's
publish brings the heartbeat.

Twelve kills on one `customer` cluster, alternating, with no violation:

| Milliseconds | Longest stall | Slowest load | From the epoch until every node has heard it |
|---|---|---|---|
| All at once | 583, 416, 479, 331, 580, 329; median 447 | 747, 422, 528, 350, 655, 375 | 90-203 |
| **Spaced** | 615, 379, 260, 291, 259, 330; median 310 | 803, 412, 365, 359, 288, 337 | 791-891 |

The first of each row had a master with cold code. The cost is the last column. An idle node obeys the old master for up to a second
longer, which S2 makes harmless, and `CREATE TABLE` waits for that second.

**The reference rested on two kills.** With the customer's
traffic on 6 nodes (`--nodes 6 --tablets 3600 --buckets 8,4,1`, unlimited compaction), six kills stalled for 220, 301, 338, 185, 273
and 328 ms, and two pauses for 993 and 919. Against that median of 287 the ratio is 1.1, and against the earlier 166 and 218 it is 1.6.
What remains is the same for any cluster: noticing the fault, the election, and the epoch's journal write.

## Publishing in the stored epoch

On 1,008 real nodes with 20,000 loads a minute, a kill stalled loads for 1.9 s and a pause for 2.4 s, and the first heartbeats took 1.8 s. Spacing helps only while loads need few nodes.
At this rate they need most nodes at once, so the master sent all first heartbeats at once. Each node then built a report, and 135 MB of them competed with the publishes for the nodes' cores and the master's link.

| Option | Verdict |
|---|---|
| Refuse reports at first | A node has built and sent its report before the refusal, and repeats it after 5 s. |
| Heartbeats in the order of the waiting loads | The last load still waits behind nearly all reports. |
| Speak in the previous epoch of the image | Wrong for each node that the previous master had not reached. |
| **Ask each node for its epoch, and publish in that one** | Chosen. No load waits for a new epoch, so the heartbeats can be spread widely. |

The probe is a heartbeat that quotes no process. The node refuses it without touching its disk, and describes itself, which also shows that it is alive and how full it is. So placement waits at most a second, as before.

Only publishes, compaction limits and aborts use the stored epoch. They follow from committed records and may arrive at any time (S2), so the node cannot tell them from the previous master's. An observation for repair needs
the barrier of the new epoch (H5), so it, any other command, and any failure bring that node's heartbeat forward. A node that has restarted, or whose epoch precedes an adoption or a forced recovery, gets its heartbeat at once.

The first version was worse for large loads, which the benchmark below cannot show. Writes carried the new epoch, and were repeated after `FUTURE_EPOCH`. That had happened about once for each node, and would now have doubled
all write traffic for 9 s. `StoredEpochClient` remembers each node's epoch, so a failover costs one repeated write for each node and coordinator, plus those in flight, and none of them at the start.

The costs: an idle node obeys the old master, and its death or restart goes unnoticed by the master, for up to 20 s instead of one. A gain besides: the periodic reports stay spread, where they came within a second of each minute.

[`MasterBenchmark`](master-background-work.md#the-benchmark) times the slowest load after an election that takes no time. Its nodes are a model: replies queue behind reports on one link of 1 Gbit/s, and building a report costs nothing.

| Slowest load in ms, three failovers each | 1,000,000 tablets | 3,000,000 tablets |
|---|---|---|
| ba6fa5e4 | 1,022; 893; 821 | 3,194; 2,765; 2,797 |
| With replicas indexed by node | 818; 782; 783 | not run |
| **And publishes in the stored epoch** | 628; 124; 111, and in a second run 223; 40; 68 | 198; 63; 40 |

The first failover of each run has cold code, because the benchmark does not call `MasterWarmUp`. That now includes a second term, with probes; the runs below show no gain from it beyond their spread.

With real processes, 60 nodes and three coordinators shared 12 cores of a busy machine, with 120,000 tablets and 4,000 loads a minute. No answer was wrong. The longest stall in ms:

| | Killed | Paused |
|---|---|---|
| ba6fa5e4 | 730, 556, 311, 398 | 1,123; 1,027 |
| With the stored epoch | 548, 211, 408, 265 | 949; 994 |
| And the longer warm-up | 519, 507, 322, 325 | 889; 915 |

At this size the difference is within the spread, and three of eight kills still missed G28's 0.5 s, all early in their runs. After a pause, the slowest load took 1.1 to 1.9 s in all builds, although the others went on; [it had been forwarded to the paused master](bugs/load-waits-for-paused-master.md).
**No real cluster of 1,000 nodes has run this yet.**
