# Slow and saturated coordinators

## Problem

On [336 nodes](many-machines.md#third-run-with-owners-of-cached-queries), one coordinator that got half of its cores collapsed loads and panels on all six, and so did a peak of ten seconds.
Owners were assigned by their work alone, and an owner started every query that the connections of all coordinators sent it.

## Design

| Question | Choice | Not built, and why |
|---|---|---|
| What shows a lack of CPU time? | The *scheduling delay*: how late a virtual thread runs that a timer starts every 20 ms (`SchedulingDelayMeter`) | Steal time misses other processes, and per-thread run-queue time misses the hypervisor. Utilization looks *low* on a machine that loses its cores. |
| How much does a slow coordinator own? | A weight, by additive increase and multiplicative decrease against the median delay (`OwnerWeights`) | A computed capacity needs the cost of its clients' requests, which no owner can take from it. Feedback needs no model. |
| And if all are slow? | Above a median of 25 ms no weight falls. | Moves would add builds to a saturated cluster. |
| What moves first? | What has no state: the callers' choice between two owners, and the grouping of loads. Then the balancer replaces owners, three a second. | Moving the deltas at once costs a key index. |
| Where does an excess of queries wait? | On the owner, before it decodes the plan and chooses the image (`OwnedQueryLimiter`) | A budget for what waiting queries retain would have to count runs that many states share. |
