# Cache misses: their causes, and recovery from an empty cache

## Problem

With [the first design](cache-entries.md), ten minutes of G13 had a hit rate of 0.81 and a load p99 of 269 ms. A returning coordinator had a panel p99 of
2.9 s, and after a restart of all coordinators the panels did not recover. Nothing said which misses remained, so the first change counted them by cause (50d2513).

Runs marked *small* have 6 nodes, 25 tables, 4 million rows today, a cache of 96 MiB and 50 queries a second, on an overloaded 8-core VM. Only their counts mean anything.
The others are `customer` with large data on a 32-core VM, with `stale_rowset_retention=30s`. Each figure is from one run, and no run had a violation.

## Steady state

Misses of the three coordinators in 45 s, once the cache is full (9c5ccad). Opening a tablet counts as 500 rows.

| Cause | Partitions | Million rows |
|---|---|---|
| Not worth the memory | 11,000 | 128 |
| First use | 11,000 | 105 |
| New plan | 10,000 | 69 |
| Evicted | 4,500 | 45 |
| Not yet worth the build, or being built | 1,700 | 26 |
| Gap, used-up reserve, failed build | 0 | 0 |

**The hit rate was the wrong suspect.** It counts partitions, and a missed one has about 10,000 rows. All fragments together, with look-ups and image
reads, ran for 1.5 s a second. The likely cause of the decline over ten minutes is the page cache; see [a preferred replica](replica-choice.md#one-preferred-replica).

The counts did show one defect. **Builds and compactions reserved their hash tables in the entries' budget.** A table is ten times its result, so it
evicted far better entries, and the last victim's value became the threshold for admission, with a half-life of five minutes. After a small cold restart, a
coordinator was down to 124 entries, and "not worth the memory" reached 424 million rows in 20 s. Now merges borrow from the shared memory, and there is no threshold
while the cache has room. The same run then had 0.6 million.

| Predictable miss | Decision |
|---|---|
| A sliding window enters a new pane | The sweep builds the next pane of one large partition every 2 s. A test shows that no query scans; no measured run crossed a boundary. |
| Retractions use up a minimum's reserve | Not built ahead. Two coordinators counted none in 6.5 minutes, and each rebuild makes the reserve four times as large. |

## A coordinator returns

Compilation was 52% of the returning coordinator's CPU samples, and it scanned each plan once before it asked a peer.

| Option | Verdict |
|---|---|
| **Ask the peers at the first large miss whether the plan has occurred** | One round trip, and one first scan in the cluster instead of three |
| Copy the peers' best entries before serving | Needs an encoding of view definitions, and leaves the code and the plan cache cold. Not built |
| **Replay a sample of the peers' recent fast queries before opening the ports** | Copies entries in the order of demand, and warms everything else on their path. The ports open up to 8 s later. Prepared statements are not sampled |

The coordinator replayed 2,455 queries, and the worst panel p99 of 5 s fell from 3.2 s (94e6ffb) to 387 ms (9c5ccad). The second run also had the new builds, and smaller node heaps
so that the data fitted the page cache, so the gains are not known apart.

## All coordinators restart

**Roofline.** Six views read the 75 million rows of all days, and six more only today's 51 million: 750 million rows. Fragments took 265 ns a row during an
unsaturated warm-up, which makes 200 core-seconds, or 10 s of 20 cores. Reading one replica from the disk takes 5 s. The restart and the election take 8 s, and the
three compilers use 6 cores for the first 35 s.

### First attempt: builds in steps (c0ebb25)

| Before | After |
|---|---|
| A build held 12 of 24 permits through its merge, and each wave waited for its slowest node | Each step of 100,000 rows or one tablet has a permit, until its last page arrives |
| First in, first out | Each miss adds 1 / (the rows that its query misses) to the priority of its builds |
| Nodes always grouped, up to three tablets in 42 MB of query memory | If the first step returns a row for fewer than 8, or a node lacks the memory, nodes stream their rows |
| A query older than the entry scanned, and so did a peer | The entry subtracts the deltas |
| A step timed out after 60 s | After 60 s plus 10 µs a row |

Panels recovered after 75 s (9c5ccad), with all cores busy and a load p50 of about 1 s. The nodes scanned 5.0 billion rows, nearly seven times the roofline:

- About 1 billion were the first scans of new plans.
- Tables under 500,000 rows built nothing while builds were queued, so a third of the panels kept scanning.
- Builds that had waited for 30 s failed, probably because their versions were compacted, as those of six queries were. Their waiting queries claimed them again at
  equally old versions, and during the backoff that followed, queries missed 5.5 billion rows.

### Second attempt: fewer scans

In its first minute a coordinator builds a large miss at once. Queries wait for a build from 100,000 missed rows instead of 500,000, and smaller misses queue
their builds too. An unavailable replica causes no backoff, and a repeated build takes the newest version. A small run scanned 154 million rows in the
80 s after the restart, against 317 with the first attempt and over 810 before it.

On `customer` (671aea3, default node heaps), loads resumed with the election and **panels recovered after 35 s**, of which the restart took 7. The nodes scanned 0.9 billion rows
in 264 s of fragments, about a quarter above the roofline, and no build failed. That build also had the preferred replica, range pruning and
[paced scans](../docs/limits.md#large-scans-beside-loads), as did the last small run, so the gains are not known apart. This change's own effect shows in the rows that new plans missed: 85 million instead of 1 billion.

Loads were still slowed: for 24 s their p50 was 110 to 290 ms, against 20. The compilers used 8 cores at first and the cache's threads up to 2.8, and neither is paced.
The pacer's target was 78 ms meanwhile, against 26 afterwards, so it allowed 16 fragments or more on each coordinator.

### Not built

| Option | Why not |
|---|---|
| One scan for several entries | A node's plan is a tree, so two aggregates cannot share a scan. Streaming all columns instead would move the grouping from 300 nodes to 3 coordinators. |
| A disk cache | G15 deletes it, and one coordinator copies from its peers. In steady state it could save the evicted and rejected entries, under 4 million rows a second or about one node core. It would help a restart of all coordinators of [a far larger warehouse](../docs/sizing.md#a-cold-start), for partitions without loads. |

## One owner for each entry, by counts

Owners would triple the memory, and so save at most that same node core. They would also save two thirds of the sweeps, which were 6.5% of the coordinators'
samples, or 0.1 cores. They would save no build, since peers copy those. In return two of three panels would take another hop, the hottest table's 18% of the panels would
have one coordinator, and each failure would be a cold start for a third of the tables. So entries stay on every coordinator. At production rates that [no longer held](query-owners.md).

## Ten minutes on large data

Two runs of c8b77d1 on the same 32-core VM, with default node options and `stale_rowset_retention=30s`. Neither had a violation.

| Seed | Steal time | Loads, p50 / p99 | Panels |
|---|---|---|---|
| 7101 | 5.6 cores on average, up to 13 | 36 / 340 | 8 / 98 |
| 7106 | None | 18 / 49 | 4 / 33 |

The first missed G13. Its disk reads stayed near zero, and its latency followed the steal time: load p50 was 113 ms in the fourth minute, and 16 in the last,
when the host was quiet. We ran the second to test that explanation.
