# Cache entries: which exist, who builds them and who waits

## Problem

[Views](views.md) can advance from version to version, so a hit costs microseconds. What remains is misses. A build of the
hottest table's entry takes seconds of node CPU, the benchmark's plans do not all fit in 700 MB, and under
[the first cache](result-cache.md) every load restarted every pending scan. That overload killed 54 of 300 nodes.

## Design

This is the first design. [Cache misses](cache-misses.md) changed how builds wait and run, and continues the measurements.

An entry maps recent versions to futures. A build is the future of its version, and a later version is that future plus the
deltas. So queries at any version share one build, and no query owns it.

| Question | Choice | Alternative |
|---|---|---|
| When is a plan built? | When it recurs, and its misses have cost as much as the build adds | At once, as before. Every point query and ad hoc query then stores an entry, which needed two thresholds |
| Which candidate? | The most general one whose saved cost per byte is above that of the last evicted entry | A fixed size limit. The old 512 KiB excluded 7 of 11 panels |
| Eviction | By saved scan cost per byte, with a half-life of 5 minutes. Statistics outlive the state | Caffeine, whose frequencies ignore what a miss costs. Not measured |
| Who waits for a build? | Queries that miss 500,000 rows or more. The others scan, and queue a build only if the queue is empty | See the cold start below |
| Node memory | A build scans 12 large tablets at a time, about one on each node | Not measured alone. No 128 MB node died in any run below |
| Disk cache | None | G15 deletes it anyway, and a single restart copies from peers |

## Measurements

One 32-core VM, one run each, without a violation or an undecided answer. Release 0.1.0 answered under a third of the panels in
[the same scenarios](large-data-benchmark.md). Times are p50 / p99 in ms, and G13 and G15 had `stale_rowset_retention=30s`.

| Run | Panels | Point queries | Ad hoc | Loads | Cores: coordinators, nodes |
|---|---|---|---|---|---|
| G12, DUPLICATE, 72 million rows on tmpfs, 40 s (aee8ae6) | 5.7 / 16 | 5.9 / 8 | | 94 / 175, of which 75 in the table's queue | 1.2, 0.7 |
| G13, 50 s (aee8ae6) | 5.4 / never | 3.8 / 21 | 11 / 149 | 18 / 66 | 3.5, 8.8 |
| G13, 75 s, while the host took 11% of the CPU (aa3ca47) | 18 / 193 | 14 / 147 | 36 / 687 | 92 / 539 | 4.7, 12.3 |
| G13, 75 s (6ef08e3) | 4.2 / 38 | 3.4 / 22 | 12 / 176 | 17 / 57 | 3.4, 9.2 |
| G13, 600 s, seed 911 (c8dbd57) | 8 / 101 | 7 / 61 | 25 / 347 | 38 / 269 | 4.4, 12.2 |
| G14, 5,000 panels a second, 15 s (6ef08e3); 20,000 was not run | 3.3 / 23 | | | 22 / 97 | 9.8, 5.4 |

The aee8ae6 runs had two concurrent builds of 12 fragments, about what the default allows now. All entries of G12 took 15 MB. G13 fills the
cache within three minutes, with about 23,000 entries. In its profile, builds took 18% of a coordinator's samples, advances 10% and answers 10%.

**Ten minutes miss G13, which 75 s had met.** The median load took 57, 28, 33, 29, 31, 31, 37, 37, 52 and 49 ms in its ten minutes. The rate
limiter delayed nothing, rebalancing copied nothing, and the first coordinator's heap was level. The hit rate was only 0.81, and the nodes used three cores more
than in the short run. Two samples showed 3% and 14% of I/O wait, the second near the end, with the disk 90% full. So the suspects are scans
after evictions and the one disk that 303 processes share. The seed and the host differed too, and there is no profile.

## Wrong guesses

- **A peer that is building an entry is a safe source.** Two coordinators that missed in the same instant each waited for the other's
  copy, for five minutes. That is the "never" above; unaffected panels had a p99 of 41 to 52 ms. Now a build that does not scan yet is offered
  only to peers with a higher address.
- **Entries can advance only when read, and deltas be evicted from the largest log.** G13 filled the deltas' 89 MB in 140 s. Thousands of
  quiet partitions would then have left the busiest one under a second of deltas (computed, not run). Now deltas are evicted by age, and a
  sweep advances entries every 6 s. One coordinator dropped 25 entries for gaps before, and 1 in a longer run afterwards.
- **Tables should share the build queue fairly.** After a restart of all coordinators on the contended host, 588 builds were queued, and
  panels never recovered. Round-robin serves the table with the most builds last, and that is the busiest one. Queries over many
  nearly empty partitions also waited. Both changed together, along with 4 merging threads instead of 2, so their gains are not known apart.

## G15 is missed

| Attempt | A coordinator dies and returns: worst panel p99 of 5 s | All restart without caches |
|---|---|---|
| Fair queue (aa3ca47, contended host) | 6.5 s | Panel p50 35 s; 181 of 335 panels a second answered |
| First-in, first-out (6ef08e3) | 2.9 s | Panel p50 1.3 s; 320 answered. Query p99 was still 10 s at the end of the run, 50 s after the fault |

- Only the return misses the goal of 1 s. The coordinator then has a cold JVM and no history, so it scans each plan once before it asks
  a peer. Asking at the first miss of a large partition is untried.
- After the full restart, loads resumed 0.1 s after the election, which took 7 s. Their p50 over the run was 650 ms, so the recovery
  does slow them. Up to 1,168 builds were queued on one coordinator, and 97 panels were refused. Those that were printed had waited so
  long that their version was compacted, which the default retention of 600 s would not allow.
- There is no profile of this phase. Nodes and coordinators used only 21 cores on average, so the likely limit is that a build holds its
  permits while a cold coordinator merges its rows. Untried: ordering the queue by waiting queries, and building at the newest version.

## Entries on every coordinator, or on one owner

9fd1380 forwards each aggregate and top-N to its table's owner, and 90e9b5e removes that. Each design ran once, with 500 panels a second on
one table of a million rows, on an 8-core VM with a load average above 20. Local entries used 2.2 coordinator cores and had a p50 of 1.2 s;
the owner used 1.5 and had 59 ms. Both were starved of CPU and probably still compiling, which one owner does once, so **this does not compare
their steady states**. At 200 a second, with a load average of 38 to 55, the order reversed: 13 / 55 ms on 1.6 cores for local entries, and
29 / 141 ms on 1.4 for the owner.

Entries stay on every coordinator for other reasons: one table's panels can use all coordinators, the survivors of a failure are already
warm, peers share builds anyway, and G13 is met without the threefold memory that owners would give.

## The differential test

`CacheDifferentialTest` scans each generated query once and compares it with the cached answer of three coordinators, between rounds of
writes, DDL and faults.

```sh
bin/mvn verify -Plong -pl :acceptance -am -Dtest=CacheDifferentialTest -Dsurefire.failIfNoSpecifiedTests=false
```

Half of its eight tables are adopted from a manifest, with shared version counters. **Seed 6 passed 1,008,000 comparisons at 39225c44**, with 420 rounds of writes and DDL
and 30 faults, in 58 minutes on a saturated 8-core VM. Those were 336,000 scans with 155,000 distinct answers, 85% of them with rows. In samples of `EXPLAIN ANALYZE`,
maintained entries alone gave 84% of the answers, and ranges pruned in 10%. Entries advanced seven times for each build.
Seeds 51 to 54 together passed another 1,008,000 at b2417e1, side by side in 11 minutes on a 32-core VM.

**It found one wrong answer**, after 166,000 comparisons of an earlier run; four other seeds had passed 48,000 to 134,000 each. A run ranked -0 and 0 apart to keep their
signs, while `ORDER BY` ties them and uses the next key. So the prefix that a top-N reads could lack rows. The grammar now generates such queries often.

`CacheDefectTest` runs the same rounds against a coordinator whose delta source drops, repeats or delays every fourth delta. Each was found within 33 comparisons, in three
runs. Deltas are added, so their order within one advance cannot matter: a misordered delta is one that arrives after its successor. The comparisons run while no write
does; only the simulator and the benchmark's checker compare answers during writes.

CI runs 7,200 comparisons with one failover. An earlier short form failed the assertion that advanced entries serve most answers (0.46 and 0.49 of 0.5), because it counted
the cold start. Without the warm-up the share is 0.55 to 0.60.

A comparison stayed expensive: about 12 ms of CPU in all processes with the first compiler only, and 8 ms over the first 80,000 with the optimizing one. A coordinator's profile
is flat, with planning and advances at about an eighth each. More queries in a round would be cheaper, but would compare the same states again.
