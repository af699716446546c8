# Serving only from feature level 3

## Problem

Release 0.3.0 serves at levels 1 to 3. That took 55 checks outside replay, a second conflict checker on the master, a parser of view syntax that
0.1.0 lacks, about 50 caveats in the manual and 20 tests that were expected to fail. A cluster that stayed below level 3 kept dozens of known
bugs. Every new mechanism of the write path would have had to work at four levels.

## Options

| Option | Verdict |
|---|---|
| Refuse to start below level 3 | Breaks the promise that stored data opens in every later release. |
| An offline command that rewrites the journal | A second writer of the journal, which must agree on all members. |
| The new master raises the level at once | Stops members of the earlier release, and ends the way back without anyone having decided so. |
| **Serve nothing, and raise once every member runs this release** | Chosen. Replay is unchanged, and raising is the same record that an operator writes. |

## Design

- **One gate for clients.** Every request takes a read barrier, so `MetadataView.awaitReadBarrier` fails below the level. The few callers that an
  upgrade itself needs use `awaitCatchUp`: login, export, `SHOW FRONTENDS`, and adding or dropping a coordinator. A load that an earlier release
  forwards takes no barrier, so allocating a `txn_id` is refused too.
- **`UpgradingMaster` instead of a flag in `ActiveMaster`.** The master's components journal by themselves: node registrations, dynamic partitions,
  sizes. Not starting them is the only way to be sure that nothing changes. It does not even journal `BeginEpoch`.
- **It hands over to an earlier release.** Otherwise one upgraded voter that wins an election would stop a cluster that the others can still serve.
- **A member of 0.3.0 blocks the raise,** although it supports level 3. Its operator may be halfway through the upgrade from 0.2.0, and want the way back.
- The raise shares its entry with `BeginEpoch`, so a forced recovery always skips forgotten ids. That deleted its special case, and OPERATOR-2's remainder.

## What the tests lost, and what replaced it

Levels 1 and 2 were also how the simulator reached shared version counters and pre-commits without a redo log. Both still exist, on an adopted tier
before its final cut-over, which the simulator had never run. It now adopts an empty tier in four of ten seeds and finalizes it under traffic. The
scripted tests of pre-commits without a redo log run on such a tier, with the same steps and assertions. The first version of that fixture failed S1,
because it imported an epoch offset of 0; a real adoption fences first.

`StoredFormatTest` now starts a master on each stored fixture, and requires level 3 with the open pre-commit. The fixtures have no node data, so
`StoppedUpgradeTest` does the rest with the real jars: a mixed cluster, a dead member that is dropped, and the commit of both kinds of pre-commit.
It passed with 0.1.0 and with 0.2.0, in 25 s each.

The promise check's part `disks-level-2` became `disks-adopted`. Its first run failed, because it also expected a small pre-commit to survive the loss of all disks, and such a tier
does not journal those. That load is removed from this part; the part `disks` has the same check.

A second reader (a model) found that two checks had been deleted without a replacement, and restored them: a manifest above the cluster's level, and sums without a stored bound.
