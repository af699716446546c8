# Commit logs: proof on the nodes that a pre-commit has committed

## Problem

The rows of a [journaled](shared-two-phase-loads.md) or [logged](shared-precommits.md) pre-commit are written under their group's `txn_id`, and only the journal knew the group's members.
A recovery from a manifest could therefore not tell whether such a load had committed after the export, and a repeated commit [loaded it twice](bugs/logged-precommit-recovery.md).

## The design (feature level 4)

The group's transaction also writes one row for each member, with both `txn_id`s, to a hidden tablet. So an entry exists exactly if the rows do.

| Question | Answer |
|---|---|
| Whose is the tablet? | One partition's: the newest of the load. Only transactions that write that partition take a version in it, so it ties no partitions together. |
| Can it stall its partition? | It starts on the nodes of one of the partition's tablets, and is not rebalanced. Once no tablet shares its nodes, the next writer adds a new one. So it loses its majority only together with a tablet, except while every tablet is being repaired or moved. |
| When is a missing entry a proof? | A pre-commit waits until its partition has a log, and the manifest lists the logs. From then on replay refuses a second phase without entries. The listed logs must still exist, and fewer nodes than a majority may be unread. |
| What does a recovery read? | Every replica of every log, also unlisted ones. Any published entry is true, so versions and placement do not matter, and none is adopted. |
| A half-published group? | Its entries can be staged only, which no scan reads. `adopt run` publishes them, and `adopt check` says so. An entry that only the log has published completes its group in the table. |
| Pruning? | None before the partition is purged. An entry has 16 bytes, and the load's label, which is kept forever, about 100. |

A group writes 3 more rowsets, beside 144 for a table of 48 buckets, and makes no further round trip. A partition's first pre-commit waits for the creation of a tablet.
For all other code a log is a segment of a companion, so placement, repair, compaction and the listings needed no new case.

## Rejected, on paper

| Option | Why not |
|---|---|
| One tablet for each table | It can be stuck while the partitions are healthy. Dropping it then, as an index may, would lose the proof. |
| An intent in a transaction of its own, before the commit | The outcome shows only until the group's rowsets are merged. A record of the outcome after it leaves a window, in which a lost journal is most likely to fall. |
| An entry in a transaction of its own, between the commit and the publication | Exact, and any healthy tablet would do. But each second phase takes four more round trips. |
| Tracing or staging only the pre-commits that an export has listed | Free in normal operation, but a surviving coordinator's disk, the preferred source of a manifest, cannot journal its export. |
| A hidden column in the rows | A later upsert or DELETE removes the evidence. |

## What remains ambiguous

The search for sampled rows and `AMBIGUOUS_TRANSACTION` remain where no log can tell: for a manifest of level 3; for a pre-commit from before a raise of the level or a recovery, until its partition has a log;
after the partition was purged, or `ADMIN DISCARD LOST ROWS` touched its log; and in a second recovery from one manifest, since the first one's master drops the logs.
Adopting the logs would close the last case, but a recovery may complete their replicas in different orders.

## Checks

`CommitLogRecoveryTest` recovers journaled and logged loads into AGGREGATE and UNIQUE tables with a node down and without `--accept`, and an entry that is only staged, below a gap.
`CommitLogTest` separates a log from its tablet. The simulator checks that each group's entries name exactly its members.
