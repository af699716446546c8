# Open bugs

What remains of the bugs in [bugs/](bugs), whose files have the details. Each named test is marked `@ExpectedToFail`.
The table omits deliberate behavior, gaps in
monitoring, and memory estimates that no run has shown to fail.

| Id | What remains | Attempt or reason | Test |
|---|---|---|---|
| **Journal** | | | |
| [RA6](bugs/ra6.md), [CORE-11](bugs/core-11.md) | Old disks on a majority pass if the lost entries left no trace on a node, or if memory was reverted too. | Nothing shows the loss, or no event starts the check. | `waitsForOperatorWithDiskFromBeforeDefinition`, `waitsForOperatorIfWatermarkIsRevertedToo` |
| [RA7](bugs/ra7.md) | The only voter drops damaged last entries that reached no node. | They look like a torn write. | `waitsForOperatorIfZeroedEndOfLogHeldDefinition` |
| [JOURNAL-12](bugs/journal-12.md), [JOURNAL-16](bugs/journal-16.md) | Outdated voters that have no loss report can truncate a restored disk. | Its entries look uncommitted. | `currentDiskRestoredBeforeLossReportKeepsItsEntries` |
| [CORE-6](bugs/core-6.md) | A journal that began below level 3 accepts a short foreign log without an identity. | It looks like a lagging member. | `observerWithForeignDiskWithoutIdentityIsRefilled` |
| [HISTORY-15](bugs/history-15.md) | An observer that missed a loss report can skip an entry after the restore, until the digest stops it. | It cannot tell two leaders of one term apart. | none |
| [RB9](bugs/rb9.md) | A diverged coordinator serves until the next digest. | No fix tried: a digest hashes the whole image. | `stopsDivergedCoordinatorBeforeNextSampleInterval` |
| [RC11](bugs/rc11.md) | A replay defect that needs another record in flight would stop every coordinator. | No fix tried: the preview has only the committed state, and no such defect is known. | none |
| [RC16](bugs/rc16.md) | A failover restarts the copy of a snapshot. Each released transaction keeps its outcome on disk, and so do labels that were released by name or belong to a purged database. | Another master has other files. | none |
| [JOURNAL-11](bugs/journal-11.md) | The first voter of a grown cluster repairs a damaged snapshot only once another reaches it. | It cannot know of them. | `unreachedFirstVoterOfGrownClusterFindsLeader` |
| [CORE-14](bugs/core-14.md) | The wrong clock of an only voter drops dynamic partitions early. | There is no second clock. | `onlyVoterKeepsPartitionsAfterClockJump` |
| **Recovery and cut-over** | | | |
| [RA5](bugs/ra5.md), RB7, RD2 | A recovery loses later labels, pre-commits, accounts and definitions. | No fix is possible: the nodes hold no trace. | `laterLabelStaysTaken`, `laterPrecommitIsKept`, `laterRevocationIsKept` |
| [OPERATOR-17](bugs/operator-17.md) | A recovery restores a shorter retention that drops nothing yet. | As for RA5. | `laterRetentionIsKept` |
| [OPERATOR-24](bugs/operator-24.md) | A survivor that missed only DDL passes for current. | As for RA5. | `refusesAVoterThatMissedOnlyDefinitions` |
| [Commit logs](commit-logs.md) | A recovery has no proof of a journaled or logged pre-commit, and stops until `--accept`, after a level 3 manifest, in a second recovery from one manifest, for a purged partition, or with too many nodes down. A repeated commit can then load the rows again. By reading, an entry on a node that was down throughout one recovery could prove a commit falsely in the next. One of nine recoveries had an unexplained `UNSAMPLED_NODE`. | [Tested](commits-test.md); no fix tried. | none |
| [Zones](zones-test.md) | While a zone is lost, a recovery stops with `TOO_FEW_REPLICAS`. An export before the cut-over is final omits zones. | No fix tried. | none |
| [RA2](bugs/ra2.md) | A recovery frees the label of a pre-commit that has only its backup. | An aborted load leaves the same state. | `recoveryKeepsPrecommitThatHasOnlyItsBackup` |
| [OPERATOR-11](bugs/operator-11.md), [RUNBOOK-14](bugs/runbook-14.md) | Nodes that are not named, or do not answer, are not considered. | No fix tried: nothing else names a node, and requiring all would let a dead one block the export. | `refusesToEmptyAPartitionOnAnUnnamedNode` |
| [OPERATOR-19](bugs/operator-19.md) | With one replica, a purged table stops a recovery. | It looks like a lost tablet. | `recognizesPurgedPartitionWithOneReplica` |
| [OPERATOR-32](bugs/operator-32.md) | Of the replaced copies of a table in the recycle bin, only the last 8 keep inherited labels in an export. | All of them would need a new manifest format. | `exportsLabelForEveryRecycledSuccessor` |
| [OPERATOR-37](bugs/operator-37.md) | A later column after 32 unwritten ones is not reported. | No call lists a rowset's columns. | `reportsALaterColumnAfter32UnusedIds` |
| [OPERATOR-10](bugs/operator-10.md), [RUNBOOK-13](bugs/runbook-13.md) | Ids repeat after 128 recoveries from one manifest. | No fix tried: the cycle keeps txn_ids exact as JSON numbers. | `allocatesOtherIdsAfter128Recoveries` |
| [RUNBOOK-5](bugs/runbook-5.md) | An adoption accepts a wrong ascending bucket order of pre-committed rows. | No fix is possible: no call reads staged rows. | `reportsAWrongAscendingBucketOrderOfPrecommittedRows` |
| [RB8](bugs/rb8.md) | An adoption accepts missing labels, and two swapped columns of one definition. | No fix is possible: the nodes hold neither labels nor names. | `reportsSwappedColumnsOfOneDefinition` |
| [RUNBOOK-6](bugs/runbook-6.md) | Without `bootstrap_for_adoption`, a cluster is ready before its adoption. | No fix is possible: it equals a new cluster. | `isNotReadyBeforeAdoptionWithDefaultSettings` |
| **Writes** | | | |
| [RA1](bugs/ra1.md), [RE4](bugs/re4.md) | Connectors lose or repeat a batch by themselves. | They discard the buffer, or send a new label. | none |
| [CLIENTS-5](bugs/clients-5.md) | A load whose sender has gone can still commit. | A sender that vanishes without a close is not noticed. | none |
| [CLIENTS-27](bugs/clients-27.md) | An unquoted final CR is read as part of the line end. | No fix is possible: the bytes are equal. | `storesUnquotedFinalCarriageReturn` |
| [RB2](bugs/rb2.md) | A pre-commit from release 0.1.0 or a previous coordinator can wrap a sum. | No fix is possible: no call reads staged rows. | `adoptedPrecommitWrapsNoSum` |
| [RC3](bugs/rc3.md) | A partial update whose keys exceed its memory conflicts with loads of other keys. | A check against deltas was built and removed. | `commitsLargePartialUpdateBesideLoadOfOtherKey` |
| [RC4](bugs/rc4.md) | So does an UPDATE or DELETE that reads the changed partitions for over 2 s. | As for RC3. | `updatesSlowPartitionBesideLoadsOfOtherKeys` |
| [delete-list-conflict](bugs/delete-list-conflict.md) | RC4's limit also applies to a DELETE with a long list. | As for RC3. | none |
| [RC5](bugs/rc5.md) | A pre-commit conflicts with other keys above 65,536 keys, or if the values together exceed a sum's type. | Key hashes for sums were not tried. | `addsSumOfOtherKeyBesidePrecommit` |
| [WRITES-1](bugs/writes-1.md) | Concurrent statements on several coordinators, and repair, can exceed a node's budget of delete predicates. | No fix tried: each coordinator reserves in its own memory, and repair does not read the budget. | none |
| [WRITES-4](bugs/writes-4.md) | A repeated attempt reports `NumberLoadedRows` 0. | It reads no rows. | `reportsRowCountOfEarlierAttempt` |
| [WRITES-16](bugs/writes-16.md) | Loads of the Kafka connector wait while others fill the spool. | No fix tried: the spool knows neither tables nor users. | `repeatsLoadWhileOtherLoadsFillSpool` |
| [WRITES-30](bugs/writes-30.md) | Spark's `doris.sink.max-retries` loses a batch after a lost connection, on another host, or without a generated label. | The connector's retry then looks like a valid batch. | `refusesRetryWithoutCookie` |
| [WRITES-33](bugs/writes-33.md) | A retry lacks the removal notice if its table was truncated between two swaps and has new loads. | Those may be a copy of its rows. | `reportsTruncationBetweenSwapsAfterNewLoad` |
| [Large groups](large-groups.md) | A partition's queue refuses its first load in each second, and any long chunked body, only after parsing it. An owner decodes a forwarded load before it reserves memory for it. | The refusal names no partition. | none |
| [Indexes](bugs/index-stalls-partitions.md) | A transaction that has committed rows together with their index entries stalls its partitions while the index's own tablet has no majority. | `DROP INDEX` releases it. | none |
| [Indexes](bugs/index-fails-loads.md) | A streamed or ungrouped load fails, retryably, if only the index's replicas lose their majority during its write. After a recovery, a former build stays `PAUSED` beside the new one. Shared CTEs and most joins use no index. | No fix tried. | none |
| [Heat moves](bugs/stream-after-heat-moves.md) | A stream fails, retryably, if its coordinator pauses for over 4 s while a move waits for it. Moves that a new master takes over may pause commits. | Shown in the simulator; the second by reading. | none |
| [Small loads](comparison-0.3.0.md#small-loads-on-300-nodes) | **On 300 nodes they have lost more than a tenth against 0.3.0** (G13, G16): 9 to 38% at the median, and 20 to 79% at the p99, with 12 to 19% more write calls. | Without moves for heat they are as fast as before. A higher threshold for those was not tried. | none |
| [Split retries](bugs/split-retries.md) | A table with a SUM column splits a repeated group into groups of 4 MiB that run alone. | Only the attempt knows whether it looked sums up. | none |
| [INSERT VALUES](full-scale-writes.md) | A row of `INSERT ... VALUES` costs ten times a row of CSV. | It needs a second grammar for literals. | none |
| [Key index](key-index.md) | A partial update that omits a NOT NULL column without a default reads every key from the nodes. | The index is not used by loads. | none |
| [Misread files](bugs/misread-files.md), [CLIENTS-3](bugs/clients-3.md) | In a table of only text columns, a header line cannot be told from a row. One substituted `?` inside a word is accepted. | The bytes are those of valid input. | none |
| [Commit gate](commit-record.md) | A commit of several tables can wait for as long as read-modify-write holds alternate on them. | No fix tried. | none |
| [Table swap](bugs/table-swap-loses-loads.md) | A copy through a file or a client counts only from its first load, as does one through a third table whose source has been replaced since. A catch-up `INSERT` of only the new rows is refused, and so is a partition that both tables dropped with `FORCE`. | No query names the source, and a filter cannot be checked. | `table-swap.test` |
| [Overloaded nodes](bugs/group-write-collapse.md) | Loads can time out in the first 30 s of a sudden overload. Streams have no `GroupWindow`. | The window learns from finished groups. | none |
| [Write path](write-path-test.md) | A stream can fail retryably if it has left out two nodes, or if its pins are unanswered during a move. While memory is short, a stalled partial update that deletes and rewrites a key fails as invalid. | Found by reading. | none |
| [Production traffic](production-traffic.md) | Once, at a load average of 200, 200 small two-phase writers got "No master answered". | Not reproduced. | none |
| [Load input](load-input-test.md) | Binding a load's expressions has no reservation, and ignores `timeout`. `greatest` of empty numeric fields stores `''` in a text column. A table of one field refuses a lone row with a line break. | No fix tried. | none |
| [Routine Load](routine-load-test.md) | At 535,000 rows a second, records are visible after 2 to 3 s, and 6 to 10 s at the p99. Batches of different tables share no transaction. After any recovery, the operator must find the offsets. Fetch responses are bounded but not reserved. A truncated Kafka partition is noticed across a pause only after its first batch. `ClientPatches` rewrites three calls of the Kafka client, so an upgrade must pass its test. | One batch of a partition is in flight; not profiled. | none |
| [Rewrites](rewrites.md) | Deleted keys are not copied, so a table with a sequence column and deletions needs `discard_deleted_keys`. `CANCEL` of a bucket count keeps the finished partitions. A coordinator's death restarts the partitions in progress. Continuous staged pre-commits or large loads can starve the switch. One tablet is copied at a time. Caches and indexes are rebuilt after a switch. With one replica, the job waits for a dead node. | No fix tried. The simulator has no rewrites. | none |
| [Widening](live-changes-test.md) | An open JSON load fails retryably if it has already streamed rows. A widened column costs a scan three to four times the CPU. Raising `replication_num` checks no disk space, and leaves redo logs at the old count. | No fix tried. | none |
| [Checkpoints](checkpoints.md) | On cores that were shared, 200 two-phase writers once all failed. A chunked two-phase load above 32 MiB logs its first part and reads it back, which was not timed. | Not examined. | none |
| **Answers and clients** | | | |
| [RB5](bugs/rb5.md), [REVIEW-11](bugs/review-11.md) | Comparisons of quotients are not transitive, and two quotients that look equal are equal. Some expressions overflow from 1e22. | No transitive rule keeps the other equalities. | `comparesQuotientsTransitively`, `roundsLargeAverageOfView` |
| [WRITES-26](bugs/writes-26.md) | Inside a function that does not round, an inner query or arithmetic that could exceed 38 digits, a quotient of large integers is a DOUBLE. | It is the documented type, as in Doris. | none |
| [SQL-25](bugs/sql-25.md) | Without a filter on the correlated columns, a subquery's domain scans the whole outer table. | No fix tried. | `appliesEnclosingFilterToDomain` |
| [SQL-26](bugs/sql-26.md) | A correlated subquery can fail for rows that a LIMIT or an outer filter excludes. | No fix tried. | `evaluatesSubqueryOnlyForRowsWithinLimit` |
| [SQL-46](bugs/sql-46.md) | A correlated `NOT IN` takes quadratic time if its column has NULLs. | No fix tried: the other plan is quadratic for few correlation keys. | `CorrelatedNotInTest` |
| [SQL-29](bugs/sql-29.md), [SQL-30](bugs/sql-30.md) | With an outer filter on other columns only, a correlated aggregate can exceed a node's memory. | Row counts do not tell which side has fewer keys. | `holdsOnlySelectedInnerKeys`, `groupsOnlySelectedInnerRows` |
| [RE8](bugs/re8.md) | `LOCK TABLES` stops no load. | A refusal was built and undone. | `keepsRowsOfLockedTable` |
| [RD3](bugs/rd3.md) | Guessed passwords lock out their user at that address. So does an outdated MySQL client, after a restart of the coordinator. | No fix is possible for guesses. The previous verifier is not journaled. | `acceptsCorrectPasswordBesideFailedLogins` |
| [RD4](bugs/rd4.md) | A manifest and the cluster secret give unsalted verifiers. | No fix is possible: a coordinator has no other input. | `clusterSecretRevealsNoUnsaltedVerifier` |
| [CLIENTS-8](bugs/clients-8.md) | Aborted loads can narrow down a hidden sum. | Hiding it would mean accepting the overflow. | `precommitStatusRevealsNoBoundOfStoredSum` |
| [CLIENTS-18](bugs/clients-18.md) | On a partitioned coordinator, a replaced password still runs statements that need no master. | No fix tried: refusing all logins without a master would lock out operators. | `partitionedCoordinatorRefusesReplacedPassword` |
| [cursor-memory](bugs/cursor-memory.md) | Many connections that leak cursors use up their user's share. | No fix tried. | `leavesSessionMemoryBesideManyLeakingConnections` |
| [REVIEW-6](bugs/review-6.md) | A long statement other than a query keeps its full permit. | No fix tried: only a query's syntax tree has its own reservation. | none |
| [Cache costs](cache-costs.md) | Upserts of uniformly drawn keys that do not fit the key index are read from the nodes. Past the rate that those reads can follow, panels were slower than scans. | The wait for a rebuild is now limited, but that run was not repeated. | none |
| [Slow coordinators](slow-coordinators.md) | A peak that saturates the coordinators delays loads and queries by seconds, until about 8 s after its end. What waiting queries retain is bounded by their number, not in bytes (S12). A slow coordinator still parses its own clients' bodies, and a saturated link lowers no weight. | Redirecting loads was not tried. | none |
| [Many machines](many-machines.md#fifth-run-the-whole-target-and-its-faults) | **At 500 MB/s, BI and selective queries collapsed 30 s after a failover.** With full links the master changes again and again, and one coordinator's live heap reached three times what its budgets knew (S12). A returning coordinator delays loads for 10 s. | Each was seen once. A new master moves the owners of its own and of slow coordinators' tables at once. | none |
| [Costly queries](query-floods.md) | Under a flood of them, under half of the possible rate is answered. Keyed views do not check the cost of a pulled-up filter. Where publishes always exceed `target_publish_latency`, large scans and builds are slow for two to four minutes. | The pacer stays at its minimum while a third of the CPU is idle. | none |
| [Owners](query-owners.md) | A routed result over 4 MiB is computed twice, once for each shape in ten minutes. Each owner builds and rejects an oversized view by itself. A view whose rebuild is deferred scans without a bound. Once all permits of a shape wait for a build, the same user's hits of that shape wait too. | No fix tried. | none |
| [Cache on disk](cache-on-disk.md) | A kill under load loses the entries of every busy partition. A coordinator that restarts alone does not get its tables back. Learned sizes are not saved. An arrangement's file keeps a dropped column. | Rows would have to be logged before their commit. | none |
| Node memory | `answersCachedTopGroupsWithinMemoryOfScan` once got `MEMORY_LIMIT` in its uncached query, on a busy machine. | By reading, `ReplicaSelector` can put most groups on one node, and the retry does the same. | none |
| [Key index](key-index-test.md) | Upserts with long strings cause gaps and drop the index while the delta logs are full. While an owner fails probes, every peer may fill an index of its own. | The memory estimate ignores string lengths. | none |
| [Look-ups](look-up-test.md) | One cold start of the selective scenario collapsed, and one run had a partition stay at its version for over 5 s. | Both on an overloaded machine. The first did not recur; the second was not investigated. | none |
| [Query after moves](bugs/query-after-moves.md) | A query that has returned rows fails if all replicas of a tablet have moved, one to a node that joined after it began. | Found by reading. | none |
| [Panels](dimension-joins.md) | Paging over all hubs scans for its first 15 refreshes. After a large compaction of a dimension, a panel's queries wait for its new join. A portal's top rows scan for over 14 refreshes. Top groups over a join cost time for each group. A join whose derived runs exceed a quarter of the cache is computed again at each refresh. | No fix tried. | none |
| [BI queries](query-floods.md) | In the first half minute after a cold start at G23's rate, their p99 is up to 18 s. The keyed views of one table run on [two coordinators at most](dashboard-cpu.md). | They wait for first builds. Sharding by key was not tried. | none |
| [View positions](bugs/view-column-order.md) | Two joined columns of one name are not told apart. A column that is renamed below a set operation fails the view. At level 3, a view that takes a `*` by position is not protected against a new last column, or another relation that takes a name which it reads. | Refusing the last two needs the remedy of level 4. | none |
| [Filter costs](cache-runs-test.md#does-a-dashboard-still-get-its-views) | A time window with `a = N OR b = N` scans, which is 1.4 to 1.7 times slower than an entry. One with a wide range of another column is maintained, and 4 to 6 times slower than a scan. | One run on 2 million rows. | none |
| [Keyed views](keyed-views.md) | They are not copied from peers. At a cold start, a portal's join builds and rejects a view for all customers. A key with half of a table's rows makes a refresh as slow as a scan, while `EXPLAIN` says `incremental`. An overflow in a row that the join excludes fails the scan but not the view. An error in one outer view drops those of its plan. | No fix tried. | none |
| [Generated SQL](generated-sql.md) | A list of rows with three or more fields and a NULL, and an OR of ANDs, compare every element. A sum of 900 terms beside an aggregate and a computed group key exceeds the limit on expressions. | No fix tried. | none |
| [SECURITY-1](bugs/security-1.md) | A query's duration and memory use depend on the rows that a view hides. | No fix tried. | none |
| **Nodes and repair** | | | |
| [Wide scans](bugs/wide-scans.md) | More than three coordinators, or shuffles, that scan whole rows of a wide UNIQUE table can exhaust a small node's heap. | Each coordinator counts only its own scans. | none |
| [RB6](bugs/rb6.md) | A lost disk that returns before its replica is rebuilt can serve discarded rows. | Two fixes cover the other cases. | `replicasAreRetiredBeforeDiscardIsVisible` |
| [Cloned rowsets](bugs/cloned-rowsets.md) | Until a moved replica of a young, busy tablet is compacted, loads with a version of their own get retryable refusals. With a `max_rowset_count` below 500, two such moves can stop all loads. | Promotions now wait, but no reply reveals the limit. Admission by a majority of the replicas was not tried. | `admitsUngroupedLoadBesideUncompactedClones`, `loadsContinueWhileMajorityIsDecommissioned` |
| [RA8](bugs/ra8.md) | The background check compares no DOUBLE sums. | No fix tried: compaction can round such sums differently. | `reportsAReplicaWithAnotherDoubleSum` |
| [Zones](zones-test.md) | A zone that returns after `stale_rowset_retention` copies whole replicas of busy tablets. Meanwhile heat moves skip its tablets. Commit logs and redo logs are not rebalanced over zones. A clone from a silent source holds its slots for its whole timeout. While only some nodes have a zone, rebalancing fills the others. | `CompactionHolds` covers six versions. | none |
| [Zone loss](many-machines.md#fifth-run-the-whole-target-and-its-faults) | Two of a million tablets had no majority after a zone was lost, until repair had copied a replica. | Seen once, after an overload. Their placement was not recorded. | none |
| [Stored epochs](master-test.md) | For up to 20 s after an election in a large cluster, a restarted node is noticed only when a command to it fails. A stopping coordinator can log a harmless `Event loop task failed`. | Found by reading; no fix tried. | none |
| [Maintenance](operations-test.md) | An export before the cut-over is final omits drains and setting overrides. A node with postponed repair can raise the alert for a lost replica early. A lagging coordinator can use a variable's old value just after `SET GLOBAL`. | The second is from reading. | none |
| [Diagnosis](diagnosis.md) | No node is named if half are slow, or if a disk only reads slowly. The console fetches 1.2 MB every 2 s for 3,000 tables. Many accounts evict each other's rows of `statement_activity`. | No fix tried. | none |
| [Listings](bugs/activity-listing-memory.md) | Unread listings can fill `retained_parse_trees`; other users' listings then wait 30 s and fail retryably. An administrator's listings reserve no memory. A very busy coordinator can omit [its own rows](combined-check.md), with a warning. | No fix tried. | none |
| [Promise check](combined-check.md) | Five queries took 20 to 37 s after network faults. | Probably the check's own proxy, which is corrected. | none |
| [Simulator](final-verification.md#seeds-that-did-not-finish) | Batches of 1,000 seeds from 2,000,000 on can fill the heap of `bin/simulate` with 16 threads, and then do not finish. | Batches of 500 with `--threads 6` finish. What the heap retains was not examined. | none |
| [Jobs](jobs-test.md) | A node that answers heartbeats but no scan holds each step of the replica check for an hour. A failed check raises no alert. A coordinator with `replica_check_interval=0s` cancels the passes that it is assigned. `RESUME JOB` of a finished job is error 1213. | No fix tried. | none |
| [RC1](bugs/rc1.md), RE1 | The default limits do not protect small node heaps. | The frozen protocol reports no heap size. | `protectsSmallNodesWithTheDefaultLimit` |
| [RC2](bugs/rc2.md) | A string search outlives its query by seconds. | The frozen node finishes its batch. | `endsSearchesBelowTheLimitWithTheirQuery` |
| [RC13](bugs/rc13.md) | Compaction takes the space that is left for loads. | Two policies failed; the frozen node decides. | `acceptsLoadsWhileLiveRowsFitTheDisk` |
| [CORE-7](bugs/core-7.md) | Loads can take a small disk above its watermark until it is relieved. | The later size of a partition is unknown. | `relievesDiskBeforeLoadsExceedWatermark` |
| [CORE-16](bugs/core-16.md) | The backup of a pre-commit is never split or rebalanced. | No fix tried: a backup is temporary. | `placesBackupOutsidePartitionWithNearlyFullDisk` |
| [CORE-18](bugs/core-18.md) | Lost large replies are noticed only after they have delayed a call. | No fix tried: nodes count each large probe as a failed fragment. | `reportsIdleCoordinatorThatLosesLargeReplies` |
| [follower-minority-links](bugs/follower-minority-links.md) | A load on a follower that cannot reach a tablet's majority waits for its timeout. | An overloaded node fails probes too. | `endsLoadOnFollowerWithoutRouteToMajorityOfTablet` |
| [CORE-24](bugs/core-24.md) | If all disks are above the watermark, a node that is full below 98.75% can keep its replicas if each loaded tablet has a second full one, or if the others have as little free space. | The fix needs a refused clone, and a failed load causes none. No reply reveals `min_free_bytes`. | `relievesMajorityThatRefusesWritesWithinUsageLimitOfOthers`, `relievesNodeThatRefusesWritesWithinUsageLimitOfOthers` |
| [RE2](bugs/re2.md) | A node obeys the old master until it sees the new epoch, which changes no data. | No fix is possible: the frozen node has no lease. | none |
| [RB1](bugs/rb1.md), [RC17](bugs/rc17.md) | Three checker violations, and elections that slowed down in a soak, are unexplained. | RB1 was reproduced in part, as reads that hung. | none |
| [RA10](bugs/ra10.md), [RC15](bugs/rc15.md) | The fixes for corrupt replicas, and for refusals on 1,000 nodes, are unproven. | Neither was reproduced. | none |
| [Release archive](final-verification.md) | `THIRD-PARTY.txt` names each library's licence but has no texts, and 52 of the 90 jars contain none. BSD, MIT and LGPL licences require one. | No fix tried. | none |
| **Only before a final cut-over, or with data of earlier releases** | | | |
| [RA2](bugs/ra2.md), RA3, [RC6](bugs/rc6.md), RE3 | A staged pre-commit without a redo log regains no lost copy. | No call reads staged rows. | none; `PrecommitDurabilityTest` has the documented behavior |
| [JOURNAL-14](bugs/journal-14.md) | An old disk that lacks such a pre-commit passes. | An interrupted load leaves the same rowsets. | none |
| [RE5](bugs/re5.md), [SQL-33](bugs/sql-33.md), [JOURNAL-6](bugs/journal-6.md), [LEADS-2](bugs/leads-2.md), [LEADS-5](bugs/leads-5.md), [HISTORY-7](bugs/history-7.md), [OPERATOR-16](bugs/operator-16.md), [CLIENTS-7](bugs/clients-7.md) | DDL that ran below level 3 keeps its old effect on labels, views and column names; [upgrading](../docs/upgrading.md#what-older-data-lacks) lists it. | Old records replay to their old outcome. | The replay tests whose names end in `AtLevelTwo` |
| [Table swap](bugs/table-swap-loses-loads.md) | At level 3, or for a copy that was loaded there, `REPLACE WITH TABLE` misses a load during the copy if none follows it. Neither does a master of 0.3.0 check any swap. | Level 3 has no index of a table's first load. | none |
| [OPERATOR-4](bugs/operator-4.md), [OPERATOR-7](bugs/operator-7.md), [OPERATOR-9](bugs/operator-9.md), [OPERATOR-27](bugs/operator-27.md), [OPERATOR-28](bugs/operator-28.md), [OPERATOR-29](bugs/operator-29.md) | Manifests below version 3 omit what DDL did to labels, temporary partitions, the journal index and former names. From version 1, a range that starts at the minimum can also accept NULL. | Released readers refuse unknown fields. In version 1, Doris prints a range that includes NULL the same way. | `VersionOneRecoveredStateTest`; none for the range |
