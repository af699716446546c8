# The promises with all features at once

By an independent tester (a model). Each mechanism has its own tests, but earlier bugs lay in combinations. So three parts of [the promise check](promise-check.md) run them together.

```sh
tests/acceptance/src/test/promise-check/run /tmp/promise-check combined combined-recovery upgrade disks
```

## Design

The production benchmark's checker owns its tables, so no other writer can share them. It therefore runs beside three tables of the check, one for each key model, and both sets get the DDL.

Each of about 20 senders owns a range of keys in all three tables, and writes one *step* at a time. A sender's part of an answer must equal the model after a single step: not before the last one that was acknowledged
or seen when the query began, and not after the last one that may have committed. One comparison thus finds lost, doubled, partial, reordered and stale writes, and a transaction that is visible in only one table.
It takes linear time, which a search over concurrent loads does not. The price is that no two senders write the same key. `history.jsonl` has every step, reply, answer and fault.

| On the same tables | |
|---|---|
| Stream Load | 12 rows to 36 MB; appends, upserts, partial updates and deletions; racing attempts of one label |
| Two-phase loads | Journaled, logged and staged, open for up to 6 s; 15% are aborted |
| Routine Load | A job for each table, from a real broker, with deletions, `PAUSE` and `RESUME` |
| SQL | `BEGIN` to `COMMIT` or `ROLLBACK` over two or three tables, with racing attempts; `UPDATE`; `DELETE`; `INSERT OVERWRITE` of a table with itself |
| DDL | Indexes, widenings, added and dropped columns, 3 to 5 replicas, rewrites of buckets, types and the sort key, their `CANCEL`, and exports |
| Replacement | `TRUNCATE` of a partition that one sender owns, as one of its steps; a copy and `REPLACE WITH TABLE`, while the writes that have begun, the jobs and the truncations continue |
| Queries | Sums, two joins, an anti-join, the latest row, all tables in one statement, and index look-ups; on each coordinator, 4% of the panels uncached |
| Faults | 15 kinds on three coordinators and six nodes in three zones, among them a lost zone, empty disks and a decommissioning |
| Maintenance | A drain, sometimes a change of master, `SHOW STOP SAFETY` and a restart of what it calls safe; a node at another port; two nodes that exchange their directories |
| Settings | `ADMIN SET` and `RESET` of seven settings, with a grace period of 4 s and a recycle bin of 3 s; `SET GLOBAL enable_result_cache` |
| Listings | The six tables of the diagnosis and `SHOW FULL PROCESSLIST`, as root and as a user of one table |

A run fails if one of the main features never took effect, if no plan showed an owner, a maintained view or an index, or if a coordinator logged an error.
The faults continue for up to 180 s more while a feature is missing.
`combined-recovery` keeps pre-commits open across a rewrite and a widening, exports, commits half of them, destroys all journals, and recovers.
`upgrade` goes from 0.3.0 to this release, back, and forward again, with a master of each release and open pre-commits at each restart. It then raises the level and starts the DDL, transactions and jobs.

## What the manual promises

| Page | Checked | Not checked |
|---|---|---|
| promises | 1 to 3, and that a refused load has no effect and is retryable. Promise 4 only by its effects. | Old disks, clocks, power loss |
| loading | Pre-commits of each size are invisible until their commit, and outlast faults, DDL, upgrades and a recovery. In `disks`, a logged one outlasts all six disks and a decommissioning. | A real connector |
| transactions | All tables or none, in cached answers too; a label takes effect once; a rollback stores nothing | `INSERT ... SELECT`, timeouts |
| routine-load | Each record takes effect once and in order, across failovers, pauses, rewrites and overwrites | Broker faults, bad records, resuming after a recovery |
| altering, rewrites | No answer changes; open loads commit; a rewrite that is not cancelled does not fail | Values that do not fit, distribution columns, sequence columns, the 0.9 s of a switch |
| indexes | An index never changes an answer | Costs |
| keyed-views, result-cache | An answer equals the model on any coordinator, also after restarts | That entries came from disk; observers; large dimensions outside the benchmark |
| operations | No wrong answer or lost load when a zone is lost | Placement. With four replicas, a lost zone can stop a tablet's loads, as it must. |
| operations: maintenance | While nodes that were called safe are down, each table takes a load and a scan, and no client gets an error about a majority. A drain outlasts a change of master and a recovery. A moved node keeps its id, and the replicas end equal. | `POSTPONE REPAIR` only by its effects; running exports; a copy beside its original |
| operations: live settings | Each coordinator shows an acknowledged value, also in an open session and after a recovery. No plan uses the disabled cache. No value changes an answer. | That each setting has its effect |
| tables | A swap or a truncation loses no load, returns no removed row and keeps the labels and the jobs | Copies through other tables, catch-up copies, views |
| diagnosis | A user sees no other table, statement or session; no literal is listed; ids are unique across coordinators | The figures. `monitoring` checks a slow node. |
| upgrading | Every step but the backup and the cut-over; the way back; a widening is refused at level 3 | Observers, an adopted tier |

Not combined with the rest: `RECOVER`, renames, and `DROP` of a table in use.

## Runs

The machine was shared, at load averages of 30 to 90. Faults last long, so no single run had all 15; the default of 240 s was not run. "Benchmark" is the production traffic at scale 0.1, with 20 tables and about 11 MB/s.

| Part | Faults | Answers | Result |
|---|---|---|---|
| `combined` | 9 | 3,121, and 11,407 of the benchmark | No violation. It failed on a harmless error that a stopping coordinator logged, which the check now ignores. Its copied rows led to finding 1. |
| `upgrade` | 9 restarts, 1 kill | 9,174 | Passed, with 42 pre-commits across changes of release |
| `combined-recovery` | 3 | 3,246 | Passed |
| `combined` | 5 | 4,243, and 14,387 | Passed |
| `combined-recovery` | 6 | | Stopped: the check widened a column that its `DELETE` tests, which the manual excludes. |
| `combined-recovery` | 2 | 2,708 | No violation, but finding 2 |
| `disks` | | 421 | Passed, after a first run in which the check read a metric that did not exist yet |
| `combined`, with both fixes | 5 | 2,564, and 9,350 | No violation. It **failed** because no rewrite of a type or sort key had finished in its 70 s. |

### The check can fail

| Defect | First report |
|---|---|
| A rewrite's switch leaves the index marked complete | 9 s after the first fault: look-ups lack rows |
| Replay accepts a batch of a routine load at any offset | 26 s after it: doubled rows, of Kafka senders only |

## Findings

1. [A short outage failed a rewrite](bugs/rewrite-restart-loop.md).
2. [A widening made the cache report a defect](bugs/verifier-former-columns.md).

Neither lost data or changed an answer. The tester wrote both fixes. Reading found nothing in these: two attempts of one label in a group of transactions, the evidence of a joint commit, and an overwrite that copies a partition's former ids.

The check's proxy looked up each connection's client by itself when a fault began. With hundreds of connections that stalled all links for up to 10 s, so an isolated master also cut off the others.
Five queries took 20 to 37 s in those runs. With one shared look-up, the longest during six such faults took 6.7 s; the longer ones were not explained further.

## At the default length

After the other testers' fixes, `combined` and `combined-recovery` each ran once for their default of 240 s. They made 9,161 and 15,318 checks without a failure, and finished 10 and 20 rewrites of their own tables, of which 3 and 7 changed the layout.

The scripts that reproduce earlier bugs ran on nearly the same code, and 107 of 115 passed. Three more pass with `max_logged_load_bytes=0`, since their set-up needs a staged pre-commit. Four need a feature level below 3, or release 0.1.0.
That of a second recovery stops at the risk `UNKNOWN_COLUMN` before it can decide, as it does on release 0.3.0.

## With maintenance, live settings, swaps and listings

Another independent tester (a model) added these, and `TRUNCATE`. The machine was shared, at load averages of 60 to 150. "First" is main at "Record the speed of one stream on a warm coordinator",
"second" at "Say when a session follows SET GLOBAL", "third" at "Divide the benchmark's connections by each driver's queries", and "fourth" at "Say that a listing can omit its own coordinator".

| Part | Build | Faults | Result |
|---|---|---|---|
| `combined-recovery`, 150 s | First | 14 | **Failed** by finding 4, and because the check's new user had no password, which a recovery refuses |
| `combined`, 170 s | Second | 11 | No violation in 5,955 checks and 19,513 answers of the benchmark. It **failed** because no layout rewrite had finished, and no plan was read without the cache. The faults now continue until they have. |
| `combined` | Third | 17 | No wrong answer in 6,118, and 26,800 of the benchmark, with 6 swaps, 30 truncations, 11 rewrites, 2 safe stops and 114 changes of settings. It **failed** by finding 5. |
| `security` | Third | | Passed |
| `monitoring` | Third | | **Failed** by errors of the check: three metrics have no series before their first use, and it loaded a table before that had its metrics |
| `statements` | Third | | **Failed**: three lines predated `BUCKETS AUTO`, rewrites and transactions, and now expect what the manual says |
| `combined-recovery`, `upgrade` | Third | | Void: the disk filled up and the nodes exited. The failed `combined` had kept 22 GB. |
| `monitoring`, `statements` | Third | | Passed. `monitoring` now also provokes `NodeSlow` and `RoutineLoadBehind`. |
| `disks` | Fourth | | Passed |
| `upgrade` | Fourth | 9 restarts, 1 kill | Passed: 16,328 checks, with 42 pre-commits across changes of release |
| `combined-recovery` | Fourth | 16 | Passed: 15,728 checks, with 9 swaps, 40 truncations, 21 rewrites and 2 safe stops. The drain and the settings were recovered. |
| `combined` | Fourth | 15 | No wrong answer in 7,621, and 26,814 of the benchmark. It **failed** by two errors of the check, whose fixes were not run: it judged a `MODIFY COLUMN` that changed nothing by an earlier, cancelled job; and its producer discarded its last record, which the broker's log lacked too. |

Findings:

3. [A swap accepted a copy that was not yet visible](bugs/table-swap-loses-loads.md#a-copy-that-was-not-yet-visible), so queries lacked all rows until it was. Found by reading, shown on a cluster, and fixed.
4. Just after an acknowledged `UNSET GLOBAL`, a coordinator still returned the old value, once. A statement takes its variables before its read barrier. The manual now says so, and the check first passes a barrier.
5. One `SHOW PROCESSLIST` lacked its own session. A coordinator asks itself by RPC, like its peers, and omits a reply that takes over 2 s. That cause is from reading, since the check did not record the warning.
   It now requires the warning in that case, and the manual says so.

The scripts that reproduce earlier bugs ran on the first build, and 107 of 115 passed. The other eight are the same as above, for the same reasons, and the three with a staged pre-commit passed on the third build with `max_logged_load_bytes=0`.
A repetition on the third build was stopped when the disk filled up, after 38 had passed and four had not: one needs level 1, and three failed at that time and passed afterwards.

### The release's code

`combined` **passed** on c925de93, after which only documents changed: 12,998 checks and 27,235 answers of the benchmark, under 253 s of faults, with 7 swaps and 11 finished rewrites.
One earlier attempt had not started, because a test cluster held one of its ports. The other parts were not repeated after the fourth build.
