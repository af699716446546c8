# Two-phase loads of real size share a redo log and their versions

## Problem

A two-phase load above 64 KiB was staged under its own `txn_id`, took its own version, and created, wrote and dropped a redo log of its own.
100 writers of 1 MB into one table of 48 buckets on 8 default nodes (`benchmark production --scenario checkpoints --scale 0.5`) completed none of 600 loads, with 17,206 refusals.
In mixed traffic the redo logs were [22% of all disk writes, and a third of the p99](production-bottlenecks.md).

## The design (feature level 4)

A *logged* pre-commit is a [journaled one](shared-two-phase-loads.md) whose record has only its columns, and `LoggedRows`: a random stream id and the extents that hold the stream.
So its second phase, its races and its limits are the existing ones. `PrecommitStore` chooses between the journal, the log and staging.

1. From 128 KiB on, an open load compresses its buffer with Zstandard and appends it to its coordinator's log. The parts of all loads share ordinary transactions without labels, every 200 ms.
2. At the end of the body the last part is written at once. When it is visible, the pre-commit is journaled.
3. The second phase is forwarded without rows. The table's owner takes the compressed stream from its own memory or its writer's, or else scans the log, and the load joins a group.

| Question | Chosen | Rejected, all on paper |
|---|---|---|
| The record | The log's commit, and then one pre-commit for each load | [One commit with many pre-commits](commit-record.md#what-is-designed-and-not-built). It saves a journal round trip, but needs an outcome for each member, and parts that are written early need a commit of their own anyway. |
| Creating and sealing a log | The existing command, with a `txn_id` that never commits. Its abort, or the end of its id block, seals the log. | New records. A dead writer's logs would have needed a lease. |
| Who writes a log | One coordinator, with one write in flight. While writes take over 50 ms, it opens up to four. | Overlapping writes into one log. Its versions could have gaps, which a recovery cannot fill. |
| Compaction | None: the master never raises a log's compaction limit. A log rolls at 192 versions or 64 MiB, or at twice that during a checkpoint. | Merging rewrites each byte several times, and takes the nodes' merge rate from the tables. The rate limiter therefore ignores logs too. |
| What stays in memory | The compressed stream, for 30 s, in at most a quarter of `max_load_memory` | Decoded rows. They take 2.4 times the space, and reserve four times their size. Decoding takes 3 ms for 1.1 MB. |
| Loads above a group's buffer | Their logged parts are read back one at a time, and staged as before | Logging any size. Such a load fills half of a group or more, so it has few versions to share. |

**An abandoned load pins no log.** Every `load_commit_timeout`, the master's coordinator looks for sealed logs of which at most half is needed. If one is still so in the next round, it copies the
survivors into logs that only survivors share, and journals `RelocateLoggedRows`.

**Recovery.** The manifest lists each load's extents, and an adoption takes the log's replicas from the nodes. If a listed log is gone, it searches the others for the stream id, because the load may have been relocated.

Two things differ from a staged load, as they do for a journaled one. The nodes never see the pre-commit's `txn_id`, so a recovery cannot tell whether later versions have its rows (`AMBIGUOUS_TRANSACTION`); [commit logs](commit-logs.md) have since closed that.
And between its commit and its publication it has an ordinary load's durability: a staged majority, and no redo log. [A test](shared-precommits-test.md) measured both, and narrowed the first.

## Measurements

Each row is one run on 12 cores of a machine whose other cores and disk were busy. Latencies are p50 / p99 in ms. "Staged" is the same build with `max_logged_load_bytes=0`. No answer was wrong.

| Traffic | Rows wait | Loads | Pre-commit | Second phase | Nodes' disk writes, MB/s | Cores: coordinators, nodes |
|---|---|---|---|---|---|---|
| 100 writers of 1 MB, 8 nodes | Staged | None of 600 finished | | | 70 | 5.8, 1.0 |
| | Logged | 868 / 1,348, no refusal | 187 / 262 | 657 / 1,117 | 152 | 2.0, 1.7 |
| 200 writers, 15 nodes; the host took a third of the cores | Logged | 17,986 / 23,439, no refusal; 26 of 40 MB/s | 3,246 / 15,008 | 5,538 / 14,492 | 268 | 4.1, 5.0 |
| The same, later; other work kept the cores 96% busy | Logged | 6,560 / 13,663, no refusal | 2,228 / 4,784 | 2,800 / 8,872 | 348 | 3.2, 3.8 |
| Mixed, `--scale 0.35`; the host took a fifth of the cores | Staged | 295 / 2,064 | 415 / 1,748 | 216 / 824 | 227 | 6.0, 2.5 |
| Mixed, `--scale 0.35` | Logged | 212 / 2,849 | 176 / 678 | 349 / 2,486 | 171 | 5.3, 2.3 |

- 100 writers share about three versions for each checkpoint. Their rowset counts stayed at 42 or less, against 348 and rising.
- Mixed traffic writes a quarter less to disk. **Its p99 did not fall in this pair:** the burst moved from the first phase to the second. Both runs were short of CPU time, with over 2 cores in the JIT compilers.
- The runs with 200 writers had 11% and 4% idle time, so they show only that overload refuses nothing. The later one published 1,619 rowsets a second, more than its nodes merge, and reached 226 on a replica; why its groups were that small was not examined. **G21's 200 writers have not run on 32 cores.**
- The benchmark's rows compress 2.3 to 2.6 times at level 1. With Base64 the log takes 0.55 bytes for each byte of rows, against 1.33.

On 6 coordinators and 336 nodes at 100 MB/s, the load p99 fell from 2 to 3.9 s to 1.4 s, together with changes to placement and the write path. A pre-commit took 120 to 150 ms on average, and a second phase 270 to 400.
The owners had 15% of the streams themselves, and took the others from a peer. Compressing and encoding the parts was 1.3% of the coordinators' CPU time.

## What stands in the way of G20

All rows of a checkpoint reach their tablets after it. In a profile of 50 writers on a saturated machine, a second phase spent 35 ms on getting its stream, 3 on decoding, 95 in the group's queue and encoding, 398 in the
write to the nodes, and 50 on the commit and the publication. So a faster log or cache would gain little.

To be earlier, the rows would have to be staged on their tablets before the checkpoint, in transactions that the loads share speculatively, and written again from the log if one member does not commit in time.
A node rewrites a rowset of several chunks at its end, so that needs several transactions for each checkpoint, which commit in one record. It also interleaves the loads' rows, which only
DUPLICATE tables and commutative aggregates allow. It was not built.

## Wrong guesses and defects

- The limit on a logged load was checked only when a part was logged, so the last rows could exceed it. A test of recovery that expected a staged load found that.
- A load that outgrew the log read its whole stream back without a reservation. It now reads a part at a time.
- Recovery first trusted the manifest's extents, and so lost a load that was relocated after the export.
- At 333 MB/s one coordinator lost half of its CPU time to the host. Second phases waited up to 2 s for its streams; they now also scan the log after 150 ms. And a forwarded commit whose reply was lost got HTTP 503
  although it was visible. Most of the delay in that run, 6 to 12 s on average, was the wait for a table's other writers.

## Checks

Flink's connector, with 200 writers into one table and a killed master, loaded every id once, in fewer versions than loads (`FlinkConnectorTest`, tagged `long`). Real nodes kept a logged load across the loss of each disk in turn (`PrecommitRepairTest`).
The simulator draws both size limits, and checks after each record that every extent is visible and that no sealed log outlives its references.

| Seeded defect | Seeds with a violation, of 30 |
|---|---|
| A sealed log outlives its last pre-commit | 8 |
| A writer never seals its log | 8 |
| An extent names the version before its own | **0**: most reads come from memory, and refusals are allowed. 11 cases of `LoggedPrecommitTest` fail. |
| None | 0 of 150, with 1,683 logged pre-commits and 52 relocations |
