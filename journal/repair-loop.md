# Repair as one loop per tablet

## Problem

A replica can miss a publish, miss a write, be corrupt, vanish with a disk, or sit on a node that is dead, leaving or too
full. Each can overlap with another, with a drop, and with a failover.

## Options

1. **A task type per fault**, each with its own states, as the peers have. Their bug trackers show the cost: a late report
   undoes a finished clone, and clones never converge under load.
2. **Journal each task's progress**, so that a new master resumes it. More records, and the journal can still disagree
   with the nodes.
3. **Observe, plan one step, execute, repeat.**

We chose 3. Reports, the publisher and a periodic survey only name tablets to *check*. The check asks the tablet's nodes
with `GetReplicas`, and `RepairPlanner`, a function without side effects, returns the cheapest next step. Nothing survives
from one step to the next, so a stale report can cause at most a needless check, and a failover needs no code. A rebalancing
move is the same loop with one node marked as leaving.

The cost is three small reads per step, about 15 per new replica, which is negligible beside the clone.

## Details that we got wrong at first

- **Chasing the present.** "Behind the committed version" is always true of some replica under load, so a repair would
  never end. The target version is fixed when the repair starts.
- **Reports always look stale.** A report is older than the image that it is compared with, so every busy replica seems to
  lag. One batched `GetReplicas` clears those before any tablet is queued.
- **Removal needs a complete majority, except for non-voters.** With two corrupt replicas on a three-node cluster, no
  majority can exist until one of them makes room. A replica that does not vote may therefore go as long as one complete
  voter stays.
- **Promotion and removal are one step.** At first a move promoted the new replica and then removed the old one. In
  between, four voters need a majority of three, so a load that had committed on two waited for a clone, behind all the
  clones of a decommission: one partition stood still for over 5 s and 16 loads were refused. A voter's catch-up now also
  has clone slots of its own. The first version of that fix deadlocked, which the simulator found in 20 seeds: the planner
  kept choosing the refused promotion, and never reached the clone that would have allowed it.
- **Refused changes filled the journal.** In 1,000 simulator seeds, 113,000 replica changes were refused against 19,000
  accepted, because a pre-commit can block a removal for an hour. The master now runs replay's check before it proposes.
- **Presuming nodes alive.** A new master does so, in order to refuse no load. Placement used the same presumption, and so
  preferred long-dead nodes, which hold the fewest replicas. Such a partition was never created, and repair saw no source
  (3 of the first 30,000 simulator seeds). Placement now needs an accepted heartbeat, and a partition that was never created may
  change all its replicas.
- **Clone timeouts.** No reply reveals a node's clone bandwidth, so any fixed timeout is too short for some setting. It
  starts from the replica's size and doubles after each `TIMEOUT`. At first each tablet learned that alone. With 20 s
  between nodes, each then spent 30 s of a clone slot on failed attempts, and the long test of slow clones missed its 6 minutes, on
  release 0.1.0 too. It had only run at a tenth of its scale. Now a destination node passes the factor on to its other tablets, and
  the whole test takes 312 s. A factor for the node alone was rejected: fast clones would reset it before a slow one succeeds.

## One repair per tablet stalled loads

A move's clone can take minutes, and waits for a slot before that. If one voter missed a load meanwhile and another voter the next,
only one had no gap, and the partition stood still until the clone ended. Random seeds never showed it, because they only require
convergence within three minutes. `RepairUnderLoadTest` does.

| Option | Verdict |
|---|---|
| Abandon the clone | Throws away gigabytes for a gap of one version, and under steady faults no move would end. |
| Several full repairs per tablet | Two planners would propose replica changes against each other. |
| **A second loop that only publishes and clones to voters** | Chosen: `VoterCatchUp`. It also serves tablets that find all repair slots taken. |

A second suspicion was wrong. A pre-commit that only one surviving voter has staged delays the replacement of a dead voter until it
commits or aborts, but loads go on with the two live voters. We left that: the dead voter has the only other copy, and may return.
A second failure in that time does stop the tablet's loads.

## A full disk blocked its tablet

A review found that a new replica on a full disk was retried for ever, and no other could be added meanwhile. The simulator had hidden
it: its nodes accepted clones on a full disk, against C4. With that corrected, an existing test failed for a second reason. The planner
always chose the first replica that was behind, so one whose node refused the clone kept the next from catching up, and loads stalled.

A repair now remembers which nodes have refused, and goes on with the others. An empty new replica leaves a disk above the watermark if
another node has room (4601fe1). The independent check found two more faults here: a tablet without any destination was not counted as
pending, so `RepairStalled` could not fire (1f8f2ff), and busy partitions never left a full disk (0449923).

## Handing over when the master is cut off from the nodes

A master that transfers leadership whenever most nodes are silent would pass it round in circles during a real outage of
the nodes. So the other coordinators probe the nodes that the master calls dead, and it hands over only to one that reaches
them.

## Moves under an open load

With one replica, rebalancing failed a long `INSERT ... SELECT` in two of three runs: a pin kept new moves from starting, but a move
that had begun went on. Decommissioning ignored pins altogether.

| Attempt | Result |
|---|---|
| Before a replacement, look for undecided transactions among the voters' staged rowsets | The scripted test still failed. A node lists a rowset only once its last chunk has staged it. |
| The pin names the replicas that have the load's rows, and leaves with the first chunk | Kept. A replacement waits only if it would cost such a load its majority. Later loads write to the new replica too, so they cannot starve it. |
