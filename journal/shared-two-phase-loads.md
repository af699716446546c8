# Two-phase loads that share versions

## Problem

Flink and Kafka write exactly once through two-phase loads, one for each writer and checkpoint. Each was staged under its own
`txn_id` and took its own version, and a replica merges 16 rowsets a second. G18 needs 100 loads a second into one partition.
They cannot share a staged rowset, because each can still be aborted alone. So the rows must wait somewhere else, and be written
at the second phase. A staged rowset also [cannot be repaired](precommit-durability.md).

## Where the rows wait

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| A hidden table | A pre-commit costs the four round trips of a load, a commit a scan more, and the removal another version. It needs placement, a cleaner, and hiding from every listing and privilege. Its capacity would be unlimited. |
| The journal, then the label index on disk | That store never deletes, since exports and snapshots read it at earlier indexes. It would need deletion that respects them. |
| **The journal, then the image** | A pre-commit is one journal record. Snapshots, catch-up, the digest and export already cover the image, and the rows go when their transaction leaves it. The costs are rows in the Raft log and on every coordinator's heap. |

Hence two bounds: 64 KiB for a load (a setting), and 16 MiB for all, which replay enforces. A load beyond either is [logged](shared-precommits.md) or staged, so the
bounds refuse nothing. So is one whose sums need a lookup. The same total also bounds the number of loads, at 1 KiB each.

## What decides a load

The first design journaled the decision, and then had the rows written. That leaves loads that are committed and have no version. The master
must finish them after a crash, although it handles no rows, and every later write, UPDATE's read check, DDL and export must wait for them.

We dropped that state. The second phase reads the rows from its coordinator's image and submits them as an ordinary small load, whose label names
the pre-commit. **The group's `Commit` is the decision**: replay accepts it only if every pre-commit that it names is still pending, and if its row
counts are theirs. A decided load thus has its version at once, nothing can overtake it, and any master publishes it. That also saves a
journal round trip.

The cost: a commit needs a write majority and room below the rowset limit, where a staged load needs one reachable copy. A connector restarts its job after a
refused commit, so the coordinator retries for `load_commit_timeout` before it answers `Fail` with the state `PRECOMMITTED`. And the first phase is still refused
while a tablet lacks a live majority, although it writes to none.

| Crash or race | Outcome |
|---|---|
| Before the pre-commit is journaled | Nothing exists. The label is free. |
| After it, before the reply | A retry of the label is told `PRECOMMITTED` and the `txn_id`. Otherwise the load expires. |
| Any node's disk, or a minority of the coordinators' | No effect. A voter catches up before it votes, and so regains its copy. |
| During the second phase, before the group's `Commit` | Still pre-committed. The client has no reply, and repeats it. The group's rowsets are aborted like any others. |
| After the group's `Commit` | Committed. A repeated commit waits for the group's `Visible`, through `shared_txn_id`. |
| Two commits of one load, or a late one from a coordinator that was given up | Replay refuses the second group and names that load. The others are written again. |
| A commit against an abort or the expiry | The earlier record wins. A later load with the same label has another `txn_id`, and is not affected. |
| A column is added or dropped | The rows are written with the columns of their pre-commit, as a staged rowset would have them (R5). |
| A partition is dropped | Refused, or with FORCE its rows are left out. If none remain, `CommitPrecommitted` ends the load. |
| The whole journal is lost | The manifest has the rows. The nodes know only the group's `txn_id`, so recovery cannot tell whether a later version has them. It keeps the load and reports it. |

Sum bounds and deletion conflicts are decided at the pre-commit, as before, so the group must be exempt from both. That is why second phases never share
a group with other loads.

## Wrong guesses

- A pre-commit seemed to need no replicas. The simulator's first seed journaled one into a partition that was still being created, against the rule that no
  transaction precedes a partition's creation. Such a load now waits, and is staged.
- We meant to point the label at the group's transaction, as for any grouped load. But a manifest derives transactions from labels, so after a recovery Flink's repeated
  commit by `txn_id` would have been "not found".

## Checks

The simulator now draws the size limit, so that a run has staged loads, journaled ones or both. It sends checkpoints whose commits and aborts arrive together.

| Seeded defect | Seeds with a violation, of 60 | Rule |
|---|---|---|
| A committed load stays pending | 39 | Mostly S4 |
| An abort does not return its bytes | 38 | Convergence |
| Replay accepts a decided pre-commit | 21 | S4 |
| A load is `VISIBLE` before its group | 17 | Promise 1 |
| Rows are journaled at level 1 | 17 | S14 |
| A retry commits without writing, with the master's and replay's checks removed | 6 | Convergence |
| Second phases share a group with other loads | 3 | S5 |
| An unknown outcome is reported as a refusal | 1 | Promise 3 |
| Another load's result is trusted | **0**: its labels are never used both ways | `JournaledPrecommitTest` has the case now |
| Rows of a purged partition are kept | **0**: refusals are allowed, and the load expires | `TwoPhaseSchemaChangeTest` has the case now |
| None | 0 of 1,000 | |

On real processes, `random-faults --checkpoint-writers 20` (profile `ci`, seed 31, 150 s, 22 faults) committed all 1,600 loads, with no refusal and no
violation in 6,388 answers. Flink's connector, with eight writers and a killed master, loaded every id once, in fewer versions than loads.

## G18

Commit 2b53e94 on a 32-core VM: `--profile customer --scenario checkpoints,checkpoints,steady`, three consecutive windows of 30 s on one cluster,
after 45 s of warm-up without two-phase loads. Each cell is p50 and p99 in ms.

| Window | Pre-commit | Commit until visible | Other loads | Highest rowset count | Coordinators' cores |
|---|---|---|---|---|---|
| First | 40, 197 | 62, 129 | 26, 100 | 41, level | 3.3 |
| Second | 27, 49 | 56, 158 | 23, 72 | 38, level | 2.7 |
| Without the writers | | | 22, 57 | 30, rising | 2.0 |

Both windows meet the goal, with no refusal and no violation. The bursts cost the other loads 15 to 43 ms of p99.

This is one short run. It precedes the version rate limiter and the version counters for each tablet, and the release was not run beside it. On an
8-core VM that other work kept at a load average of 56, the same scenario on six nodes collapsed, with a p99 of 41 to 53 s for every kind of load,
2,364 refusals and no wrong answer.
