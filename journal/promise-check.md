# An independent check of the promises

## Problem

The project's checkers were written with the code, and may share its wrong assumptions. This check
was designed from the documents, and later extended, each time by a model that had written none of
the code. It has its own clients (Python, PyMySQL, raw HTTP, the storage protocol), network proxy and
checker.

```sh
tests/acceptance/src/test/promise-check/run /tmp/promise-check [PART...]   # not part of CI
```

The script's header lists the parts and what they need. [The combined check](combined-check.md) describes the three newest. The runs after the [sixth check](#runs-of-the-sixth-check) are in
[the review of loosened checks](loosened-checks.md#the-promise-check-on-50edf47d).

## Pages and their checks

A name in code font is a part. Reference pages are sampled: not every sentence has an assertion.

| Page | Checked | Not checked |
|---|---|---|
| README, promises | The five promises, as in the next table (`three-voters`, `five-voters`). `Publish Timeout`, lost replica majorities and overload (`refusals`). No voter majority (`monitoring`). The `curl` line (`commands`). | `demo`, which chooses its own ports; `bin/test` |
| architecture | The load and query paths, by their effects: a bad row fails only its load, shared transactions keep their labels, observers serve, replicas are repaired (`three-voters`, `five-voters`). | Module rules, threads, the number of round trips, and that nothing waits for a report |
| benchmark, fault-testing | One run of 15 s with kills and pauses: exit status, report fields, verified answers and refused stale orders (`commands`). | Other scenarios, the traffic's shape, the soak, and whether the benchmark's checker is sound |
| cli | `cluster start`, `status` and `stop` with killed, emptied and paused members; one-line errors (`commands`). Other parts use every other command but `demo`. | Default ports; heaps of large clusters |
| compatibility | PyMySQL, `mariadb`, Connector/J's server-side prepared statements, character sets, variables, transactions and most error numbers (`statements`, `answers`). Timeouts and `max_connections` (`refusals`). | Other clients, packet and token limits, and every statement about Doris |
| cut-over | `cut-over`, under load, from and back to a coordinator written for the check: rehearsal, preload, an abandoned fence, all 7 errors, 3 risks, pending transactions, `adopt abort`, and a node that returns with a later version. `export` runs the rollback's export twice under the full history. | An interrupted command, `--node`, `UNSAMPLED_NODE`, `UNLISTED_REPLICA`, and rollback with one voter. The independent coordinator has one DUPLICATE table. |
| deployment | Bootstrap, secret files and `/api/ready` (`security`, `monitoring`). Empty voters create no cluster (`commands`). | The release archive, systemd, load balancers, several machines |
| engine | Only through the answers of queries (`answers`). | Its interfaces and limits |
| journal | Elections, membership, observers, and old, empty, torn, damaged and full disks; a recovering voter while another is silent (`three-voters`, `five-voters`). `force-recovery` (`monitoring`). Nodes refuse the old epoch once the first heartbeats have ended (`refusals`). | A label index above 64 MiB; other log lines; the duration of a failover |
| loading | Every reply, order, two-phase commit, input forms and most headers and endpoints (`three-voters`, `answers`, `statements`). Exhausted load memory and expired pre-commits (`refusals`). | Connectors, `lz4`, the shares of load memory, version throttling, the limit of pre-committed rowsets, HTTP connection limits |
| manifest | Every line type is written from the page and adopted. An export is read the same way. Unknown fields and versions are refused (`cut-over`). | Racks, the recycle bin, replica states and `credentials` |
| monitoring | A real Prometheus fires 15 alerts for their faults, under load, and 12 are required to clear. Load counters, documented metric names, health endpoints and the console's data (`monitoring`). | The rules' real durations: ranges are 20 s and delays 2 s. Two thresholds are moved, and `JournalDiskLow` fires only for that reason. The console is not rendered. |
| operations | Adding, decommissioning, dropping, moving the master and draining (`three-voters`, `five-voters`, `answers`). Listings and refused removals (`statements`). `KILL` and relief of full disks (`refusals`). | Racks, the balance of 5% and 10%, `drain_timeout`, exit statuses |
| performance | Nothing. | Every figure |
| queries | Answers, caches and admission (`answers`). Pruning, `EXPLAIN` and cache counters (`statements`). Paused and lost nodes, 40 slow readers, the start rate of exports, concurrent large sorts, a large join of windows, memory limits and cancellation (`refusals`). | Shuffles of large inputs, split and paced scans, hedging rates, fairness between users, the 6 s of retries for memory, TPC-H |
| recovery | All journals are lost under load, and restored from an older manifest (`answers`), also before and after a cut-over is final, with pre-commits of both kinds (`finalization`). | Most rows of "What is kept and what is lost"; adding a later partition |
| result-cache | Maintained answers, medians, look-ups and pruning by ranges on all key models under faults (`cached-answers`); counters (`statements`). | Eviction, time windows, large partitions, and that a peer's entry is copied |
| security | TLS on the client and peer ports, wrong secrets and certificates, password forms, host patterns, roles, login throttling, both logs, and no clear password in any file (`security`). Privileges (`answers`). | The refusal to start on other addresses than loopback; a wrong storage token; that the cluster secret is never sent; the hash parameters |
| settings | The page equals the command's output; unknown and invalid values are refused (`commands`). | The effect of most settings |
| simulator | Eight seeds pass, and a seed repeats its trace exactly (`commands`). | Its models and rules |
| sql, tables | About 100 statements in `statements.txt`, and `SHOW CREATE TABLE` (`statements`). Random queries, conversions and DDL races (`answers`). Key models under faults (`three-voters`). `overwrite_rejects_loads` (`refusals`). | Most functions and limits; the expiry of dynamic partitions |
| storage-node | Recovery after kills, the exit on a failed write, and quotas (`three-voters`, `five-voters`, `refusals`). The lock, a damaged checkpoint and invalid settings (`commands`). | Damaged data blocks; its limits |
| limits, upgrading, connectors | Nothing, except the limits that other rows name. | Feature level 1 and mixed releases, which only the project's `RollingUpgradeTest` covers |

Also not checked: real power loss (the check writes the torn record), `ENOSPC` (a full disk is a file
size limit or a quota), large tables or clusters, and every figure about speed.

## Promises and their checks

| Promise | Check |
|---|---|
| 1. An acknowledged load is durable and seen | Every query that starts after `Success` or `FINISHED` contains the label, on any coordinator. At the end all replicas are equal. |
| 2. A label takes effect at most once | Up to three attempts of a label race on random coordinators and three tables, each with different rows. No answer has two. |
| 3. Whole loads, one version, never backward | Each load's count and sum are exact. Answers are ordered by inclusion and by real time. Loads with one `TxnId` appear together. |
| 4. A stale master changes nothing | Fenced nodes answer `STALE_EPOCH` to a heartbeat and to all seven kinds of order, and keep their replicas and versions. The other checks hold when a paused master resumes, and when the held-back orders of one that was cut off arrive. |
| 5. Failure is reported | The rows of an attempt that got `Fail` or `Label Already Exists` never appear. Those of `Publish Timeout` do. |
| A sender's loads apply in order, also pipelined | Nine senders compare their own keys with a model: upserts, partial updates, deletes, mixed column lists, sequence columns and aggregates, in shared tables. Small loads alternate with backfills into 17 partitions and loads of 30,000 rows. |
| No update is lost | Two clients increment a pair of counters, which stay equal and within the acknowledged and the attempted count. |
| Two-phase commit | Rows are invisible before the commit and after an abort. Of a racing commit and abort, only one succeeds. A pre-commit can be committed after up to 15 s of faults. |
| Caches are never stale or wrong | Random queries with varying literals equal SQLite's answers across INSERT, DELETE, UPDATE, TRUNCATE, RECOVER, column changes, renames, swaps and ALTER VIEW. |
| A maintained answer equals a scan | Eleven senders use every kind of write under 16 faults. Each answer equals SQLite's at a step between its sender's last visible write and the last one sent. |
| A replacement is atomic, and loses no load | One of them rewrites a table by `INSERT OVERWRITE` and `REPLACE PARTITION` while another loads into it. Error 1213 changes nothing. |
| Pre-commits outlive disks | A journaled one commits after all six disks were emptied in turn, and so does a staged one at level 3. At level 2 it commits with one copy left; with none, the commit fails and the label can be reused; decommissioning waits. |
| Going back works until the cut-over is final | Until then an export has version 1, no tablet counter and no journaled rows. The independent coordinator reads and loads partitions that Yardmaster created. |
| DDL and grants apply at once everywhere | A load goes to a follower that was paused during the statement. Loads race with TRUNCATE, DELETE, DROP with RECOVER, and swaps. |
| Recovery keeps acknowledged loads | All three journals are destroyed under load, and restored from an older manifest as the guide says. |
| Input is stored exactly or rejected | Odd spellings for 19 column types, in three CSV and two JSON forms and split at random bytes, equal Python's values. |
| Comparisons convert exactly | Columns are compared with constants of other types and at the types' bounds, as cached, pruning and liftable filters. |
| A coordinator drains | A streaming load succeeds across SIGTERM and `DROP FOLLOWER`. After a refused removal, the coordinator serves again. |
| Query overload is refused | Each query of 300 connections gets the right answer or error 1041. |
| Privileges, limits, error numbers, RECOVER | 148 assertions from the guides' sentences. |

## Runs of the sixth check

It covers the changes since `94e6ffb`. The five promises had not changed. It adds medians, look-ups and range filters to `cached-answers`,
eleven statements for new SQL, a large join and the load fence. All thirteen parts ran, up to three at a time, on a shared 8-core VM at load
averages of 15 to 38. A commit names the production code. `2770869` and `0625624` differ from `b2417e1` in how a snapshot file is opened, and the
latter also in clone timeouts.

| Commit | Part | Seconds | Counts | Result |
|---|---|---|---|---|
| `490265f` | `statements` | 25 | 184 assertions | Passed |
| `490265f` | `cached-answers` | 106 | 19,828 assertions | Passed |
| `490265f` | `refusals` | 634 | | **Stopped** because of (a) |
| `b2417e1` | `three-voters` | 390 | 35 faults, 10,858 load attempts, 4 streamed loads, 17,364 answers | Passed, but see (b). The corrected checker **fails** this history. |
| `b2417e1` | `five-voters` | 311 | 29 faults, 6,475 load attempts, 54 streamed loads, 24,831 answers | Passed, before (b) |
| `b2417e1` | `three-voters` | 341 | 35 faults, 10,302 load attempts, 57 streamed loads, 13,477 answers; all 15 corruptions reported | Passed |
| `b2417e1` | `five-voters` | 356 | 29 faults, 5,884 load attempts, 65 streamed loads, 18,297 answers | Passed |
| `b2417e1` | `export` | 93 | 4,712 load attempts, 1,327 keyed writes, 3,106 answers | Passed |
| `b2417e1` | `cached-answers` | 86 | 20,834 assertions, 61 replacements | Passed |
| `b2417e1` | `disks` | 55 | 46 assertions, 502 loads | Passed |
| `b2417e1` | `finalization` | 164 | 53 assertions, 341 loads | Passed |
| `b2417e1` | `answers` | 184 | 7,230 queries, 94,407 values, 2,991 racing loads; recovery kept all 904 loads | Passed, but see (c) |
| `b2417e1` | `cut-over` | 79 | 56 assertions, 486 loads | Passed |
| `b2417e1` | `monitoring` | 176 | 75 assertions, 951 loads | Passed |
| `b2417e1` | `refusals` | 354 | 73 assertions, 2,572 loads | Passed |
| `b2417e1` | `security` | 38 | 70 assertions, 286 loads | Passed |
| `b2417e1` | `statements` | 14 | 184 assertions, 80 loads | Passed |
| `b2417e1` | `commands` | 150 | 22 assertions | **Failed** by finding 2 |
| `2770869` | `commands` | 144 | 23 assertions, 82 loads | Passed |
| `0625624` | `three-voters` | 272 | 35 faults, 9,901 load attempts, 54 streamed loads, 17,657 answers; all 15 corruptions reported | Passed |
| `0625624` | `export` | 127 | 5,625 load attempts, 1,270 keyed writes, 2,706 answers | Passed |
| `0625624` | `disks` | 69 | 46 assertions, 553 loads | Passed |
| `0625624` | `answers` | 170 | 5,430 queries, 2,848 racing loads, 419 refusals under overload; recovery kept all 472 loads | Passed |

The additions have not run against a build with a deliberate defect. They check answers, and do not assert that a partition was pruned or that the join spilled.

### Findings of the sixth check

Neither lost data or gave a wrong answer. The model that ran the check wrote both fixes.

| | Finding | Outcome |
|---|---|---|
| 1 | **A cached `COUNT(DISTINCT)` failed with error 1037** if the dictionaries of all partitions together exceeded the query's memory, although the guide promises a fallback. It was found by reading the code. | Fixed in `490265f`: it then takes one answer for each partition. |
| 2 | **Five of the simulator's first eight seeds failed.** Since `f8b906c`, writing a snapshot needed the default file system. Real processes were not affected. | Fixed in `2770869` |

Other suspicions from reading were wrong. On `c164149` with one coordinator, about 3,800 random queries between writes gave the same rows with and without the cache. So that
shared builds met concurrent loads, four readers compared 2,216 answers on tables of 360,000 rows with a formula, and all were right. Six kinds of join, windows and `DISTINCT`
on 1.2 million rows spilled 987 MB with right counts, and timeouts and errors in windows left no memory or permit held. These scripts were not kept.

### Corrections of the sixth check

Twice a change of the product had silently weakened the check. Only its printed counts showed that.

| | Problem | The check now |
|---|---|---|
| a | An export waits for three minutes before its refusal, and the client gave up after 45 s. | Starts the 40 exports together, and waits 240 s. The assertions are the same, and other clients are checked during the wait too. |
| b | Since a label of another table fails the load, a sender of large loads retried such a label forever. Both senders stalled within 30 s. | Takes the next label, and fails a history whose second half has no streamed load. |
| c | Under query overload all 600 queries were answered, so no refusal was checked. | Repeats the burst without the result cache. |

## Runs of the fifth check

It covers the changes since release 0.1.0, and adds the parts `cached-answers`, `disks` and `finalization`. Other work
shared the 8-core VM, at load averages of up to 68. A commit names the production code.

| Commit | Part | Seconds | Counts | Result |
|---|---|---|---|---|
| `6ef08e3` | `three-voters` | 276 | 35 faults, 7,205 load attempts, 3,066 keyed writes, 9,524 answers | **Failed** by an outdated expectation (a). The corrected checker finds nothing in the same history. |
| `c1c6fdb` | `cached-answers` | 93 | 8,943 assertions, 2,253 writes, 48 replacements and 23 refused ones | Passed |
| `c1c6fdb` | `finalization` | 78 | 51 assertions, 206 loads | **Failed** by finding 2 |
| `c1c6fdb` | `disks` | 80 | 46 assertions, 620 loads | Passed |
| `bb95372` | `export` | 111 | 2 adoptions of version 2, 4,952 load attempts, 1,220 keyed writes, 1,898 answers | Passed |
| `bb95372` | `cut-over` | 88 | 56 assertions, 531 loads | Passed |
| `bb95372` | `refusals` | 108 | 66 assertions, 793 loads | **Failed** by (b) |
| `bb95372` | `statements` | 20 | 173 assertions, 113 loads | Passed |
| `0c08d5a` | `five-voters` | 278 | 29 faults, 4,916 load attempts, 2,289 keyed writes, 15,629 answers | Passed |
| `0c08d5a` | `answers` | 165 | 9,750 queries, 94,407 values, 3,332 racing loads; recovery kept all 459 loads | **Failed** by (c), in 6 values |
| `4e2914a` | `three-voters` | 201 | 35 faults, 7,311 load attempts, 3,317 keyed writes, 14,112 answers; all 15 corruptions reported | Passed |
| `4e2914a` | `cached-answers` | 95 | 10,709 assertions, 52 replacements | Passed |
| `4e2914a` | `finalization` | 66 | 53 assertions, 205 loads | Passed |
| `4e2914a` | `disks` | 60 | 46 assertions, 518 loads | Passed |
| `4e2914a` | `refusals` | 101 | 66 assertions, 615 loads | Passed |
| `4e2914a` | `monitoring` | 170 | 74 assertions, 910 loads | **Failed** by finding 5 |
| `4e2914a` | `security` | 44 | 70 assertions, 315 loads | Passed |
| `b1d94a2` | `cached-answers` | 78 | 21,749 assertions, 55 replacements | Passed |
| `b1d94a2` | `statements` | 13 | 173 assertions, 80 loads | Passed |
| `b1d94a2` | `answers` | 146 | 8,220 queries, 94,407 values, 3,426 racing loads; recovery kept all 466 loads | Passed |
| `4c094f2` | `monitoring` | 175 | 74 assertions, 975 loads | Passed |
| `4c094f2` | `cached-answers` | 83 | 11,763 assertions, 52 replacements | Passed |
| `4c094f2` | `statements` | 13 | 173 assertions, 78 loads | **Failed** by (f) |
| `ba146db` | `statements` | 13 | 173 assertions | Passed |

The new parts have not run against a build with a deliberate defect. In the first `cached-answers`, 6,902 answers differed
from the one before the last visible write, so a cache that lags by one write would fail. Its coordinators counted 11,100 hits
and 11,416 advances since their last restart.

`commands` **did not run**, and the other parts did not all run on one commit.

The project's long fault tests ran too, and none failed:

| Commit | Tests |
|---|---|
| `6ef08e3` | `JournalScenariosTest`, and the 100,000 loads of `LoadScenariosTest`. The run was then stopped: at full scale the rest needs 20 minutes of fixed waits and 100 nodes. |
| `c1c6fdb` | `RollingUpgradeTest` from 0.1.0, `ShortScenariosTest`, and with `yardmaster.scale=0.1` `RepairScenariosTest` and three more of `LoadScenariosTest`: 17 tests. `storesMillionsOfLabelsInFixedHeapAndRestarts` **did not run**. |
| `0c08d5a` | `RandomFaultTest`, five seeds |

### Findings of the fifth check

| | Finding | Outcome |
|---|---|---|
| 1 | **Recovery recycled acknowledged loads without a finding.** An export lists a temporary partition as dropped. If it was installed afterwards, recovery brought the replaced partition back, and left the new one with all later loads in the recycle bin, to be purged. A nightly backup during a nightly `INSERT OVERWRITE` suffices. A later `RECOVER` had the same effect. It was found by reading the encoder. | Fixed in `4ecc98b`: `RISK RESTORED_PARTITION` stops the recovery. The nodes cannot tell whether a partition was installed, so the operator decides, as for `UNKNOWN_PARTITION`. The reviewer wrote this fix. |
| 2 | `SHOW FRONTENDS` lacked the documented column `CutOverFinal`. | Fixed in `8151302` |
| 3 | The guides called `INSERT OVERWRITE` unsupported, and said that nothing spills. The check of replacements therefore follows the commit's message and tests. | Documented in `517f9fe` |
| 4 | `LABEL_EXISTS` also advises `CLEAN LABEL` for a pre-committed label, which that statement does not release. | Fixed in `6782bc1` |
| 5 | `yardmaster_admission_rejections_total` was absent until the first rejection, so `increase()` missed the first burst. | Fixed in `4c094f2`, by the reviewer |

### Changed expectations

The reviewer made these changes, and [another model reviewed them](loosened-checks.md).

| | Behavior | The check now requires |
|---|---|---|
| a | A label of another table fails with `LABEL_EXISTS`. | An earlier attempt on the named table that was not refused. `FINISHED` for another table is a violation. Both rules have a corruption of the history. |
| b | Sorts spill instead of restarting or failing. | Right answers, spilled bytes, and error 1037 beyond `query_max_spill_bytes`. **Restarts for memory are no longer checked.** |
| c | A `DATE` takes midnight with an offset. | The date after the conversion |
| d | A result is cached from its second run, and advances. | No scan after a load |
| e | Manifest version 2 and `INSERT OVERWRITE` exist. | The refusal of version 3, and of an overwrite with a label |
| f | `rand()` exists. | A value from 0 to below 1 |

### Review of the project's tests since 0.1.0

| Change | Verdict |
|---|---|
| `SafetyChecker`, publishes with tablet counters | **Weaker.** Any version passed for a partition id that the image lacked, also for an id that never existed. It now compares with the versions recorded at the commit; the simulator's 86 tests pass. |
| `SafetyChecker`, an empty write after a discard | Wider than needed: it exempts all tablets of the transaction, not only those without a copy. No test loses by it, since the two that discard have one tablet and count its rows. |
| `NodeEvidence`, staged rowsets from `GetReplicas` | As strict: it is still the registered process's own reply, and corrupt replicas do not count. |
| `ShortScenariosTest`, the refused DROP and the larger load | Stricter and as strict. But the DROP and restart tests kept their small loads, which are now journaled, so **both had lost the staged case**. It is back in both. |
| `LostRowsTest`, `ConsistencyCheckTest`, `ReplicaAuditTest`, `ScriptedFixture` | As strict: the same assertions, on loads that are kept staged. |
| `FlinkConnectorTest` | Eight writers need the wait for a gap to close; losses and duplicates still fail. Slightly weaker for the test with one writer, where a transient gap now passes. Not changed. |
| `GroupRateLimitTest`, `UngroupedRateLimitTest` | **Weaker, and [disclosed](version-rate-limiter.md):** two rowset bounds rose from 200 to 250, and the refused burst from 300 to 800 loads. Three other bounds fell from 800 or 950 to 250 or 400. |
| `LoadServiceTest` lost its test of many tables on slow nodes | Weaker: `VersionRateLimiterTest` covers the successor's delay alone, without loads that share transactions. |
| `JournalChecker`, `LostJournalTest` with tablet counters | As strict. Majorities are required of written tablets only, and a new rule requires that the commit lists them all. |

## Run of the fourth check

All ten parts ran once, two clusters at a time, on the production code of `401090c` and with the check
of `21a0bbc`. That took 788 s with the build, on an 8-core VM that also ran a soak. Every part passed, and
none was repeated.

| Part | Seconds | Counts |
|---|---|---|
| `three-voters` | 240 | 35 faults, 5,458 load attempts, 2,300 keyed writes, 9,662 answers; all 13 corruptions of the history reported |
| `five-voters` | 280 | 29 faults, 4,700 load attempts, 1,773 keyed writes, 13,971 answers |
| `export` | 104 | 2 adoptions, 4,419 load attempts, 959 keyed writes, 2,156 answers |
| `answers` | 218 | 5,640 queries, 94,407 values, 1,948 racing loads, 148 assertions; recovery kept all 349 acknowledged loads |
| `cut-over` | 82 | 55 assertions, 479 loads |
| `monitoring` | 198 | 67 assertions, 996 loads |
| `refusals` | 103 | 66 assertions, 619 loads |
| `security` | 44 | 70 assertions, 319 loads |
| `statements` | 21 | 172 assertions, 130 loads |
| `commands` | 155 | 23 assertions, 161 loads |

New assertions cover `cp850`, invalid input bytes, a connection reset, a dump's `SET NAMES`, refused
subqueries and qualifiers, accounts that an adoption keeps, the master's metrics, and fencing after
the first heartbeats. Nine concurrent exports took 2.23 s to start; the guide implies at least 2 s.
None of the new assertions has run against a build with a deliberate defect.

### Review of the check's corrections

The reviewing model wrote neither the product nor the corrections.

| Correction | Verdict |
|---|---|
| `Publish Timeout` with all voters cut off | The assertions are as strict, but **the original fault was dropped**. It is back: with only the master cut off, the load must become visible before the network heals. |
| Sorts of half the size | **Weaker.** Nothing showed that the smaller sorts compete for memory. Some must now restart (5 of 6 did), and the original sorts must all get error 1037. |
| `PublishStuck` at 5 s | **Weaker.** A gauge in milliseconds, or one that stops growing, would pass. The shipped threshold is back, and the alert must not fire before 60 s. |
| Error number of `abs(1, 2)` | **Weaker.** The statement was deleted, and with it the only check of error 1210. It now expects 1305, and two `SET` statements expect 1210. |
| The node's working directory | Right, but **the check of the lock could pass without a lock**: the second process had the first one's port, and a failed bind also matches "in use". It now gets a free port. |
| The benchmark's field; the ellipsis | As strict: a count must be positive, and the length is exact. Their first versions were never committed, so they were compared with the guides. |
| Second check: commits for 90 s; `UNKNOWN_PARTITION` accepted | As strict: every pre-commit must still commit, and every acknowledged load must still be complete. |

### Review of the project's tests from `4e5964a` to `401090c`

| Change | Verdict |
|---|---|
| `MonitoringTest` reads the master's metrics | Slightly weaker: it no longer meets a follower. `monitoring` now requires the alert rules' metrics of every coordinator. |
| `LoadShapesTest` was merged into `BenchmarkCommandTest` | As strict: the same options and assertions. |
| An export's class is `export`; `SET NAMES` refuses `gbk` instead of `latin1` | As strict: both follow documented changes, which have their own tests. |
| The simulator's node refuses a clone on a full disk | Stricter. |
| All others | New cases, or new signatures with the same assertions. No existing limit, timeout or seed changed. |

## Runs of the third check

The first two checks had not read eight of the pages. The third kept their steps as `three-voters` and
`answers`, and added eight parts. All ten ran one after the other on `2d1700c`, on a busy 8-core VM.
In the script's two sequences, these times add up to 10 and 11 minutes.

| Part | Seconds | Counts | Result |
|---|---|---|---|
| `three-voters` | 214 | 35 faults, 5,009 load attempts, 2,240 keyed writes, 11,221 answers | Passed |
| `five-voters` | 250 | 29 faults, 3,501 load attempts, 1,391 keyed writes, 11,441 answers | Passed |
| `export` | 89 | 2 adoptions, 4,342 load attempts, 1,102 keyed writes, 2,458 answers | Passed |
| `answers` | 146 | 6,780 queries, 94,407 values, 2,823 racing loads, 148 assertions | Passed |
| `cut-over` | 93 | 54 assertions, 527 loads | Passed |
| `monitoring` | 117 | 60 assertions, 915 loads | Passed |
| `refusals` | 94 | 51 assertions, 578 loads | **Failed** by the check's mistake below; passed on `3120e1d` |
| `security` | 54 | 70 assertions, 321 loads | Passed |
| `statements` | 24 | 158 assertions, 142 loads | Passed |
| `commands` | 138 | 23 assertions, 95 loads | Passed, also on `3120e1d` |

`five-voters` has two observers. It kills, pauses and splits off the master together with a follower,
empties the master's disk while another voter is paused, and sets clocks two days ahead and back. The
last six parts have lighter traffic: three senders and one reader, whose every answer is checked.

### Findings

All were found on `46b38c8`. None lost data or gave a wrong answer.

| Finding | Outcome |
|---|---|
| **`RepairStalled` did not fire in its runbook's case.** With no node to take a replica, the repair counted as finished, so 0 tablets were pending while all lacked a replica. | Fixed in `1f8f2ff` |
| **The built-in role `admin` could not be granted.** Replay knew only stored roles. | Fixed in `ce270ec` |
| **Busy partitions stayed on full disks.** With two of three nodes full and two empty ones added, loads into the busy table stalled for 85 s. | Fixed in `0449923`; the same wait is now 2 to 3 s |
| `export` wrote its result, which a rollback needs, to standard error. | Fixed in `389dcb6` |
| An adoption merges accounts; the guide said that it replaces them. | Documented in `389dcb6` |
| `SHOW PROCESSLIST` covers one coordinator; the guide implied the cluster. | Documented in `2d1700c` |
| Two traces of one simulator seed differed in identity hashes. | Fixed in `8f7de60` |

The check follows the corrected guides in the two documented cases. Its own mistakes were these. The
model that wrote the check corrected them, and the fourth check
[reviewed the corrections](#review-of-the-checks-corrections).

- It expected `Publish Timeout` from cutting off the master from the nodes. The master hands over
  after about 6 s, and the load succeeds. All voters are now cut off after the commit.
- Each of its six concurrent sorts needed 137 MB, above one query's limit of 107 MB, so error 1037 was
  right. The sorted strings are now half as long.
- It waited 40 s for `PublishStuck`, whose threshold is 60 s. The threshold was moved to 5 s.
- It started a node in the wrong working directory, misread one field of the benchmark's report, did
  not count the ellipsis of a cut audit text, and expected an error number that no guide promises.

### Each new part can fail

Each part ran once with `PROMISE_CHECK_LIB` set to a copy of the jars with one-line defects. The first
defect had a copy of its own, and the others shared one.

| Part | Defect | Reported |
|---|---|---|
| `five-voters` | One observer skips the read barrier | 279 `STALE_OR_LOST`, 8 `WENT_BACKWARD`, and six other kinds |
| `export` | The export omits labels that end in 7 | 49 `LABEL_TWICE` |
| `cut-over` | The same | Old labels load again after the rollback |
| `monitoring` | The count of live nodes is constant | `NodeDead` does not fire |
| `refusals` | `Publish Timeout` is answered as `Success` | That reply, and an acknowledged load missing from three answers |
| `security` | Statements are not redacted | The password is in a log |
| `statements` | `transaction_read_only` is ignored | The write, and its row |
| `commands` | A paused member's role has another name | That role |

## Runs of the second check

Three voters and three to five nodes ran on a busy 8-core VM, with 31 client threads and
`snapshot_entry_count=1500`. Two of the threads stream loads of up to 9 MB for up to 8 s, one of
them in two phases. Each coordinator has a reader that stays with it while it is cut off. Two fault
schedules run at once:

- **Coordinators, 18 faults:** kill, pause, five kinds of network partition (two are one-way), an
  empty disk, an old disk, a zeroed end of the log, SIGTERM, and moving, dropping and adding the master.
- **Nodes, 16 faults:** kill or pause of one or two, partitions, an empty disk, an old disk, adding,
  and decommissioning one or two. The rebalancer moves replicas meanwhile.

Then all processes are killed, and every voter restarts with a torn record and without its watermark.

| Commit | Faults | Load attempts | Keyed writes | Answers | Violations of promises 1 to 5 | Findings |
|---|---|---|---|---|---|---|
| `17b9e64` | 26 | 5,421 | 1,866 | 7,525 | 0, and 3 false alarms | 1 to 4; the first ended one schedule |
| `ca912b7` | 35 | 6,723 | 2,334 | 9,141 | 0 | 2 |
| `1469349`, a quarter of the compaction rates | 35 | 3,167 | 762 | 11,505 | 0 | 2 |
| `8d62898` | 35 | 8,116 | 2,833 | 8,508 | 0 | None |

On `8d62898`:

| Part | Counts |
|---|---|
| Load attempts | 2,731 succeeded (1,259 in shared transactions, 66 streamed), 1,907 found their label taken, 230 were refused, 897 had no known outcome, and 2,351 could not connect |
| Keyed writes | 368 backfills and 50 large loads among the 2,833 |
| Queries without an answer | 3,980. In the two runs before, all such queries had a refused or lost connection. |
| Values | 36,823 stored and 57,584 rejected, all as expected |
| Queries | 2,460 equal to SQLite's; 3,000 comparisons equal to Python's |
| Races | 2,043 loads against 176 rounds of DDL or DELETE |
| Overload | 129 right answers, 471 refusals |
| Recovery | All 462 acknowledged loads kept |

### The check can fail

- A build whose read barrier returned at once was caught within 25 s, with stale answers, answers
  that went backward, and wrong states of keys. That run preceded the checker's split into functions.
- Every run corrupts its own history in 13 ways, such as a lost load, a visible aborted load and a
  reordered backfill. Each was reported under the expected name.
- With the dimension table's inserts withheld from SQLite, 7 of 60 queries differ.

### Findings

| | Finding | Outcome |
|---|---|---|
| 1 | **A voter without client ports.** `DROP FOLLOWER` drained its target, and was then refused because the third voter did not count as live. The target stayed a voter and served nobody until a restart. Pausing the third voter during the drain reproduces it. | Fixed in `1469349` |
| 2 | **`IN` differed from `=`.** `1 IN ('1.0000000000000000001', '2')` was true, because a list of strings was rounded to 16 fraction digits: 13 of 3,000 comparisons. | Fixed in `8d62898` |
| 3 | `DATETIME(6)` drops a seventh fraction digit; the guide said that it rounds. | Documented in `ca912b7`: the frozen engine's cast does the same |
| 4 | Within `IF` or `COALESCE` in the header `columns`, a bad number does not reject its row. | Intended; documented in `bf46fc7` |

The check's expectations follow the corrected guide for 3 and 4. It also had two mistakes of its own:

- The client gave up a commit after 30 tries, all while every process was down, so three pre-commits
  were reported as lost. All three could still be committed. It now tries for 90 s.
- Recovery stopped, as documented, at tables that the previous step had just dropped and at a test
  user without a password. The check now accepts `UNKNOWN_PARTITION` and drops that user.

## Runs of the first check

Three coordinators and four nodes ran on a busy 8-core VM, with 33 client threads. Columns were
added, renamed and dropped throughout. Faults: kills and pauses of the master, a follower, two
voters, one or two nodes; a kill of all members; empty and old disks; decommissioning; moving and
dropping the master.

| Commit | Seconds | Faults | Load attempts | Keyed writes | Answers | Violations |
|---|---|---|---|---|---|---|
| `6aedbd3`, before group commit | 150 | 8 | 6,783 | 3,951 | 6,671 | 0 |
| `ec81ef5`, frequent snapshots | 200 | 14 | 7,796 | 2,202 | 8,492 | 0 |
| `4a00fdb` | 240 | 12 | 5,060 | 2,659 | 10,445 | 0 |
| `8a4a7dc`, 30 rowsets at most, short timeouts | 150 | 18 | 4,028 | 2,232 | 12,989 | 0 |
| `23414f9` | 250 | 24 | 9,491 | 2,653 | 26,421 | 0 |
| `27f4daa` | 80 | 5 | 2,751 | 1,625 | 9,527 | 0 |

On `23414f9`, 1,932 of the 3,331 successful attempts shared a transaction; 940 others were refused,
and 1,044 had no known outcome. On that commit, 7,650 queries matched SQLite (27,600 on all commits),
2,389 loads raced 227 rounds of DDL or DELETE, and recovery kept all 402 acknowledged loads.

The checker can fail. Ten kinds of corruption of a real history, such as a lost load, a visible
refused attempt and two incomparable answers, were each reported under the expected name. With the
dimension table's inserts withheld from SQLite, 15 of 150 queries differed.

### Findings

No fault history found a defect. All came from reading the code for races and from trying the
guides' sentences.

| Finding | Outcome |
|---|---|
| **Part of a load.** A DELETE by predicate skipped partitions that were empty in its snapshot. A load that committed just before it lost its rows in the other partitions only: 12 of 19 races. | Fixed in `af8e0c3` |
| **Rows lost with `Success`.** A `deflate` body was read only to the end of its first zlib stream. | Fixed in `ee020d1` |
| A DELETE by key removed the sequence value, so an outdated load restored the row. Other DELETEs kept it. | Fixed in `af8e0c3` |
| `UPDATE t SET other.c = ...` ignored the qualifier. | Fixed in `af8e0c3` |
| `read_json_by_line` could not filter a malformed object. | Fixed in `ee020d1` |
| A valid load that raced `TRUNCATE ... FORCE` was told not to retry. | Fixed in `a6aef78` |
| A stored SUM wraps; `INSERT ... SELECT` rounds 2.5 into an integer column; TRUNCATE removes pre-committed rows. | Documented |
| A decommissioned node that is added again with its old disk stays dead, with `WRONG_NODE`. | Empty its data directory first |

The reviewer wrote `af8e0c3` and `ee020d1`, so for those two the later runs are not independent.

For the first finding, writing the predicate into every empty partition would not cover partitions
that loads create. Making every DELETE conditional on its targets would cause a conflict with any
concurrent load. It now names the empty partitions as read versions, or its targets if the table
creates partitions automatically.

One mistake in the check itself: in the first three runs the clients soon all waited for a paused
coordinator, so long pauses had little traffic. Later runs send to it only at the start and the end.

### Reviews of tests that were changed after they failed

| Change | Verdict |
|---|---|
| History checker, top-N (`446c161`, `64c3145`) | Needed, but looser than necessary: loads outside the snapshot's time bounds could excuse a ranking. Tightened in `add6524`. Half a load outside the returned groups can still pass. |
| Simulator, removals from an uncreated partition (`a3a9f65`) | As strict: the same commit checks that nothing commits into such a partition. |
| Fencing check (`27f4daa`) | As strict: the comparison is the same, and only the new master is held back. The cause of the original failure is inferred. A clone that outlasts the 2 s wait can still raise a false alarm. The shared test cluster no longer rebalances, so its tests no longer meet moves. |
| `MaintenanceTest` (`0b00912`) | **Weaker.** It no longer drops a running master; the guide was changed instead of the system. The last run above did that once: nothing was lost or stale, but 5 load attempts and 8 queries failed at the read barrier's timeout. Since `fc25980`, a dropped coordinator drains. |
