# One runner for long work

## Problem

Kafka loads, table rewrites, index builds, file loads and backups all outlive a master, and all need a listing and a way to stop them. The only long work so
far, the replica check, had a thread of its own and stored nothing. It skipped the tablets whose time fell into a failover ([RA8](bugs/ra8.md)), and
could not be seen or paused. It also read one tablet at a time, and then slept as long: at 100 ns a row, the 180,000 tablets of [sizing.md](../docs/sizing.md) took 15 days, against an interval of 7.

[commit-record.md](commit-record.md) has the journaled state and its precondition. This page is about what runs on top. Only the chosen options were built.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who runs a job? | The master journals a runner. That advances the job's step, and so fences the former one. | Rendezvous hashing, as for tables, needs no record. But two coordinators can disagree, and would discard each other's steps. It also spreads a few jobs unevenly. |
| Where does assignment run? | In `jobs`, on the master's coordinator, with the ordinary client and the heartbeat's status | Inside `ActiveMaster`, a defect in a kind's code would restart the master, and its time would delay commits. |
| Is an assignment conditional? | No. A former master's late request moves a job once too often, and the next round corrects it. | With `expected_step`, a draining runner with short steps would win every race and keep its job. |
| Threads | One event loop for all jobs, so the simulator runs them unchanged | Blocking steps are easier to write. A kind that needs them can start a virtual thread and return its future. |
| Who sends a step's record? | The step. It adds the runner's `JobUpdate` to its own `Commit` or `Command`. | Returning the effect to the runner would not fit loads, whose write path commits by itself. |
| Progress in the listing | Each step stores a percentage and a text beside its own state. | Asking the kind would make every listing depend on every kind. |
| Statements | `PAUSE JOB id` | Doris's `PAUSE JOB WHERE jobName = ...` controls scheduled statements, a different feature. It gets an error that names the right form. |
| Feature level 3 | `JobStore` keeps the jobs in the master's memory. Scheduler, runner and plan are the same code. | A second scheduler |

A new master lists the other coordinators as dead until their first heartbeats. So it assigns nothing in its first 2 s; without that, a job of 20 steps moved three times needlessly under repeated elections.

## The replica check

One job is one pass. The obvious cursor is the tablet id, but at level 3 each failover would reset it, and weekly restarts would never let a pass reach the newest
tablets. So a hash places each tablet on a ring, and the wall clock gives a new pass its start position. A pass that replaces a lost one continues about where
that was. The hash also spreads a large partition over the week, and so over the nodes.

A step scans the tablets that are due, at most 256, and journals the cursor. Listing them takes one hash for each tablet of the cluster, about 1,000 times a week.
Tablets that gave no digest wait in a retry queue; [JOBS-1](bugs/jobs-1.md) has its design.

Concurrency is a quarter of the node count, so the time of a pass depends on the data of one node and not on the size of the tier. Each scan takes a permit of `PACED_FRAGMENTS`.
The job waits for one permit at a time, as a query does. A permit that times out after a minute lets its fragment start anyway, so 75 waiting ones would have bypassed the limit.

## Measurements

`ReplicaCheckScaleTest` runs the production code on a virtual clock, with 180,000 tablets and 300 stub nodes:

| Time of a scan | Concurrent scans | Replicas read in 7 days, of 540,000 |
|---|---|---|
| 35 s | 75, the default | All |
| 35 s | 4, as in a small cluster | 69,116 |
| 3.5 s | 4, the fewest permits that slow loads leave | All |

**The guess of 100 ns a row was wrong.** On four real nodes, with 4 million rows of six columns in 64 tablets, a pass cost 510 and 560 ns of node CPU for each row of a replica.
The machine was shared and overloaded, and the tablets were small, so this is probably high. At that cost a scan of 35 million rows takes about 19 s, and the old check would have
needed 80 days. The job needs 1.6 days of scanning, or 6% of one core on each node. With only 4 permits all week it would need 30 days: it yields to the loads, as intended.

On that cluster, with an interval of 20 s, a pass took 19 to 20 s. One that was paused for 20 s at 75% ended within a second of `RESUME JOB`.

Five defects were put in together to check the tests, and each failed the test aimed at it: a step that takes the job's current step as its precondition, scans that go on after a
cancellation, no delay after an election, a start position of 0, and a fixed concurrency.

## Not done

- No kind has a database or table as its owner yet. So the listing has no columns for them, and the statements know only global privileges.
- A job has one runner. To spread one Kafka topic over several coordinators, use a job for each share, or let the other coordinators commit with offset updates.
- A stopped step is told only through `runFragments`. A kind that holds a connection or must clean up after `CANCEL` needs a further method in `JobKind`.
- The effect of the check on the latency of loads was not measured.
