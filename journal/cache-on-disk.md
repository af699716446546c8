# The result cache on disk

## Problem

After all coordinators had restarted, the nodes scanned every entry again: 20 s of waiting and 83 s of CPU for 13 panels on 15 million rows, and an estimated 2 to 45 minutes for a large warehouse.
A snapshot alone helps only until its partition's next load, because nodes cannot name the changed rows.

## Design

`DiskCache` keeps a directory for each partition, with snapshots of its states and one log of its deltas. A state is restored when a query claims its build, before any peer is asked.

| Question | Choice | Rejected, and why |
|---|---|---|
| When to restore? | On the first query | At the start. A state cannot be decoded without its plan, so plans would need a stored form, and unused entries would fill the heap. |
| How to follow loads? | One log for each partition, with the union of its states' columns, read from `DeltaSource` every 250 ms | Rewriting snapshots after each load: a panel by customer is nearly as large as its table. A log of each view's changes: every view would have to advance at once. |
| When to rewrite a snapshot? | Once the log since it is as large as itself and at least 8 MiB, or after 10 minutes | At a fixed interval, which is too long for a small state of a busy partition and too short for a large one |
| Keyed views? | Only their arrangements | Outer views have a version for each of up to 256 partitions, and a gap in one loses them. They follow from the arrangements without a node call. |
| Sync? | Never. Each record has a checksum. | A kill loses no written page, and syncs would queue with the journal's. |
| How often is a snapshot used? | Once | Also after an eviction. Then a state that was dropped as wrong or depleted could come back forever. |

None of the rejected options was built. Entries use the encoding by which peers copy them. `Arrangement.encodeChunks` writes one segment at a time.

**Which files are trusted.** Every file names its *origin*: the release, the cluster's id, its adoption and its forced recoveries. Within one origin, a version of a partition has one content. As a second
check, a log's last version has its `txn_id` and a hash of the partition's load statistics, and each is compared if this process knows it. Files are judged only after a read barrier, since a lagging image lacks the newest partitions.

**The budget.** Logs and snapshots have separate token buckets, so the debt after a large snapshot does not end the logs. If the logs exceed theirs, the busiest partition is given up for five minutes.
Saved views count as recurring, so no panel scans once before it restores.

## Results

The `bi` scenario at scale 0.1 on a heavily shared machine, with all three coordinators killed during the traffic: they served again after 13 s, and both p99s were under 1 s after 24 s. Each restored 40 states from
53 MB, and all 1,839 answers were right. At that scale most partitions are too small to be saved, so this shows the mechanism and not its gain.

**G28 is not shown.** At full size, with queries routed to owners and a kill after 65 s of warm-up, the files had 624, 604 and 259 MB and the coordinators served again after 10 s. In the next 15 s they restored only 3, 94 and 5
states, and started scans of 274 million rows. The script's timeout lost the latencies. The busy partitions had gaps, and the write rate cannot have saved everything by then. A restart also lost the
assignments of owners, which a smaller run [confirmed](bugs/owners-lost-at-restart.md). This run was not repeated with that fix.

## Tests

`CacheRestartTest` abandons or stops an executor and starts another on its files, with gaps, flipped bits, truncations, another release and another history. `RestoredCacheDifferentialTest` compares generated panels with scans
on a cluster, with DDL and a stop or kill of all coordinators in each round; one run restored 1,689 states and had no difference in 7,560 comparisons. With the first logged delta of each restore left out, both
its variants found a wrong answer, and four cases of `CacheRestartTest` failed. It takes three minutes, and so has the tag `long`.

A first version of `CacheRestartTest` asserted that no row was scanned, by a counter that the fake nodes never raise. Only its one test that expected a scan failed, which showed that. `KeyedViewTest` had the same
check. Both now count tablets.

## Not done

- **A kill loses each partition that was loaded in its last 250 ms,** which is every busy one. The fix is to log the written rows before their commit, and to pass them to `DeltaStore` again after the restart.
- A coordinator that restarts alone does not get its busy tables back, so their files are not used. A peer offers only what it has in memory.
- Key indexes, key filters, the joins of `DerivedData`, cost accounts and `PlanHistory` are not saved. Each is learned again in a few runs or scans.
- A snapshot that is being written retains its state's runs, which is not counted if a merge has replaced them meanwhile.
