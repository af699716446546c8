# The key index

## Problem

The [delta](deltas.md) of an upsert needs the row that it replaces, and only the nodes had it. A seek costs 10 to 20 times the load of the row, and above one key for each 1,024 stored
rows every read is a pass over the partition. Panels failed from about 25,000 upserted rows a second. The goal is 535,000, of which 80% hit any of 7 million keys, beside 108 panels a second.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| Who has it? | The table's delta owner. Peers fetch finished deltas, as before. | An index on each coordinator needs no fetch, but three times the memory and the fills. Not built. |
| Which keys? | A tablet is filled by one scan once its seeks have cost four scans, if the whole partition fits. Then absence is known too. | Only recently written keys: the 20% of new keys alone would be a pass for each version. That remains the fallback, with second-chance eviction. |
| Layout | A hash table for each tablet, of rows with variable-length integers, outside the heap and updated in place | Appending every update gives the eviction order for free, but doubles the memory. Not built. |
| Validity | One version and `txn_id` for the partition. A skipped version or a new column starts an empty index. | Applying a peer's delta would bridge a lost push. Instead the owner waits up to 0.5 s for a late one. |
| Sequence columns | Deleted rows stay in the index with their sequence value. A key without a row is read after the write, unless the partition never had a deletion or the index has seen all. A delete predicate discards the index (W5). | Reading the after image of every key, with a new read whenever a key repeated |
| The cost of a fill | Charged to the entries over about 30 s | Charged at once, it exceeds the credit of an entry that was copied from a peer. |

`RowFolder` now works on one column at a time, without boxing. The owner turns 50,000 to 100,000 written rows into a delta in 30 to 80 ms, on up to six threads. 9.9 million keys with
eight columns took 1.04 GB, or 105 bytes each; I had estimated 80.

## The index alone did not help

With 3 coordinators and 6 nodes on 12 cores of a **shared machine**, 9 columns and 535,000 rows a second, the first five runs answered almost no panel, although the index answered millions of keys.
A trace of every claim, build, delta and gap showed why. The steps were not measured one by one, and the last run also had a lower rate.

| Observation | Change |
|---|---|
| The logs held about 3 s of deltas. Entries under construction were not refreshed at all, and others every 6 s. | `BacklogWatcher` advances them by the rows loaded. The logs may borrow 1.5 times their former size, for versions under 20 s. |
| An entry under construction retained its raw deltas, outside any budget. | `EntryAdvancer` evaluates them on arrival, and retains and reserves only the view's changes. |
| A top-N view hashed and sorted every changed row. | `TopRowChanges` selects the first rows, and marks a cutoff. |
| Cold builds and the fill stalled the owner for 9 s. It then computed the backlog faster than its peers' serial fetches took it, and evicted it. | A `PendingRead` gets each delta when it is stored. Fetches of later versions are sent without waiting. |
| A push or a delta above 8 MiB was dropped. | The limit is 56 MiB, and a full reply is continued. |
| Closing shared arenas took 5.6 s of 12 s: each close waits for all running threads, 17 ms on average. | A fill sizes its table at once, and memory is freed on a thread of its own. [Direct calls of the C library](key-index-test.md) have since replaced the arenas. |
| At a lag of 1 s all panels scanned. 60 threads then waited for a core, and the owner needed 10 µs a row instead of 0.6. | The lag limit grows with the cores that the entry's scans would take, up to ten times. |

After all of these, at 404,000 rows a second: loads 150 / 418 ms and panels 21 / 176 ms (p50 / p99), no gap, and 5,000 of 14.5 million keys read from the nodes.

A rebuild now counts as lag, so queries wait for it no longer than for an advance; first builds are still shared without a limit. An advance that its query's timeout or
cancellation interrupts continues in the background. Both have tests in `CacheCostTest`; the run past the limit of [the cache's own costs](cache-costs.md) was not repeated.

## Results

`benchmark production --scenario single-table --scale 1` on an otherwise idle machine with 32 cores: 7 million keys, 18 columns, 15 nodes and 108 panels a second. Each row is **one run**, of 15 or 25 s after
a warm-up of 30 s. Every answer was verified, and every panel of the window came from the cache. The coordinators' cores include about one for their compilers.

| Writes | `key_index_bytes` | Rows/s | Load p50 / p99, ms | Panel p50 / p99, ms | Node cores | Coordinator cores |
|---|---|---|---|---|---|---|
| Upsert | 1: only parallel seeks | 22,000 | 43 / 93 | 5 / 85 | 4.18 | 1.8 |
| Upsert | 56 MiB: under a tenth of the keys | 22,000 | 46 / 88 | 5 / 99 | 4.14 | 1.8 |
| Upsert | Default | 22,000 | 41 / 77 | 4 / 20 | **0.65** | 1.6 |
| Partial | Default | **549,000** | 144 / **239** | 28 / **170** | 2.1 | 5.3 |
| Upsert | Default | 465,000 | 1,520 / over 5,000 | 83 / 841 | 6.6 | 7.6 |
| Aggregate | Default | 473,000 | 1,687 / 6,501 | 41 / 1,262 | 5.0 | 6.7 |

- **Partial updates meet the goal, and whole rows do not.** There the loads fell behind, at 108 MB/s offered, with half of the cores idle and about 200 rowsets on a replica. No load waits for deltas, so the limit is probably
  the nodes' one disk or their merges. A run without panels would show that, and was not made. The panels' tail probably follows from the larger versions.
- **With ten times as many keys as fit, and uniform updates, the index gains nothing.** Keeping recent keys helps only skewed updates, which were tested (`KeyIndexTest`) but not timed.
  A Bloom filter of all keys, at 10 bits each, would remove the seeks for new keys.

## Checks

The simulator and `CacheDifferentialTest` run with indexes that hold all rows, some or none. Seed 29 found a wrong answer, and the defect was in the simulated node: it compared a missing
sequence value as NULL, where R5 and the reference node use the column's default. That had not mattered while after images were read.

Each of these defects was put into the code by hand, to see which of the 39 cases of `DeltaStoreTest` fail:

| Defect | Failures |
|---|---|
| The index is used after skipped versions | 5 |
| A tablet stays complete after an eviction | 4 |
| Hidden deleted rows are ignored | 4 |
| A delete predicate leaves its keys | 4 |
| A delete marker leaves its key | 5 |
| An equal sequence value is rejected | 5 |

When `TopRowChanges` kept retracted rows, one run of `CacheDifferentialTest` found no wrong answer, probably because few of its changes are large enough. `TopRowChangesTest` was added, and fails then.

## Not done

- **Loads do not use the index.** A partial update that omits a NOT NULL column without a default, or a time default, still reads its keys from the nodes ([stored rows](stored-row-lookups.md)), as do sums near
  their limit. The benchmark's partial updates need no such read. The lookups run on the coordinator that parses the load, and need columns that no panel subscribes to.
- A new owner starts empty, and so does one that was briefly replaced. Partitions of one table all have the same owner.
- **Many tables under overload still collapse.** On 336 nodes at 333 MB/s, a peak that saturated the coordinators, or one slow coordinator whose ownership came and went, caused about 200 to 500 gaps on each
  coordinator, and the rebuilds outlasted the run (panels 4.8 / 44 s). Every subscriber keeps every pushed row for a fallback that reads the nodes; that memory and those reads are the next things to remove.
- Top rows for each group, and extrema, still hash every changed row.
