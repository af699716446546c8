# The one change to the frozen node

## Symptom

Shortly after the freeze, two `customer` runs without any injected fault logged seven corrupt replicas out of 540,000. No
answer was wrong, and the benchmark reported no violation: scans moved to another replica, and repair took over. We saw it
only because we were reading the master's log for another reason.

## Finding the cause

All seven were reported at the moments of the nodes' periodic reports, so they were idle tablets; a publish would have
revealed a busy one at once. Two nodes had two each. We first suspected the rebalancer's clones, and then the VM's disk. A
smaller cluster with the same settings did not reproduce it.

Reading the node's space reclamation gave a candidate. A write adds its block to the node's state before the block reaches
the disk. If the same group of writes also fills the segment, that segment counts as finished, and if less than half of it
is live, the reclaimer copies its blocks away. It read zeros for the unwritten block, and pointed the rowset at the copy.
The window is one fsync long, which the preload of 300 nodes on one disk stretches.

A test that runs the reclaimer inside that window reads back 17 zero bytes instead of the block.

## Decision

| Option | Verdict |
|---|---|
| Leave it to repair | It works with three replicas, but it is a loss of acknowledged data, and final with one. |
| Avoid it from the coordinator | Impossible: no call controls reclamation or the segment boundaries. |
| Sync the log before blocks are moved | One line. This is the case for which the freeze allows a change. |

We did not keep the node logs of those two runs, so the link between the symptom and this defect is inferred. The
`customer` runs since the fix whose logs we searched had no corrupt replica. The `baseline` tag still has the defect.

## Lesson

Crash tests, a model test and fuzzing all passed, because they run one node on an idle disk. And a system that repairs
itself hides such defects from a checker that looks only at answers.
