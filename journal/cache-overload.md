# The cache after an overload

## Problem

On [336 nodes](many-machines.md), a peak of ten seconds left the panels at a p99 of 44 s until the end of the run. The cause had ended, and the cache's own reactions kept the overload going.

The same happens on 12 cores. One table of 6 million keys takes 150,000 upserted rows and 108 panels a second, and each of three coordinators is paused for 0.85 s in turn, for ten seconds (now `--fault coordinator-stalls`). That imitates
saturated machines: probes fail, heartbeats are late and the master changes, but no process is lost. A mere peak of four times the loads on small tables does **not** collapse (panels were back 2 s after the
loads), because a miss there costs less than the nodes have to spare. It takes a table whose scans, at the panels' rate, need many times the nodes' cores.

## Each step's gain

One run each, on a **shared machine**; other tenants took 8 to 11% of it in the first three runs and 2% in the last. The fault lasts from second 10 to 20 of a window of 50 s.

| Build | Panel p50 of a second is under 100 ms again at second | Unanswered panels of 5,504 | Rows filled into key indexes, beyond the first 6 million | Rows scanned for the cache | Gaps |
|---|---|---|---|---|---|
| Before | Never | 3,483 | 21 million | 1,415 million | 76 |
| Routing, and a bound on all bypassing scans together | After the window | 59 | 10 million | 360 million | 120 |
| A failed probe does not move the delta owner, which is asked again | 48 | 0 | 17 million | 279 million | 0 |
| An election or a missed heartbeat moves nothing for 3 s | **22** | 0 | **0** | 131 million | 0 |

In the last run the panels had a p99 of 3.2 s, all of it during the fault. About 90 million of the scanned rows are the first builds.

## Three feedback loops

1. **Scans slowed what they replaced.** A query scanned once its entry lagged by 1 to 10 s, by the demand for that entry alone, and always beside the build of an entry that had been a loss. Those scans delayed the
   reads of replaced rows, so the entries lagged further. `BypassLimiter` is one token bucket for all entries, and grants nothing while scans are queued. A refused query waits, which costs nothing.
2. **Every coordinator stood in for the delta owner.** After one failed probe it read the replaced rows itself and filled a key index, for 20 s, and never asked again. The owner had those deltas a second later.
3. **A new master lists nobody as alive** until their heartbeats arrive. So after each election, every coordinator was the owner of every table for a moment, and the real owner could drop its index. That was the largest
   cause, and I had not guessed it: the fills on all three coordinators remained after the second fix. `OwnerCandidates` keeps a silent coordinator for 3 s.

Two smaller changes were not measured by themselves:

- A probe that times out counts only if the peer answered nothing else meanwhile, and this process was not stalled itself.
- `FlapDetector` suspends nobody while the others fail each other's probes too. No run had this.

On 336 nodes at 333 MB/s, with these and other changes, the same peak caused no collapse: queries took 33 / 936 ms (p50 / p99). No probe failed, and the cache scanned 8 to 23 million rows on each coordinator.

**With 333 BI queries a second beside that, and larger loads, the peak still caused a collapse of 35 s.** The live heap of two coordinators grew from 3.5 to over 9 GB. They held 2 to 3 GB for queries, had spilled 2 to 4 GB, and
ran about 60 medium queries, which points to the joins and windows of keyed misses. One also had 1,620 routed queries running, and had missed 325 million rows of entries that were dropped as a loss. Three changes follow from those
counts, and **none is measured**:

- Keyed misses beside a build or a lag ask the limiter too.
- The scans of waiting queries count as savings when an entry is audited.
- The losers of hedges are cancelled, apart from one for each shape, and no hedge goes to an owner with a backlog of that shape.

## Not done

- The bound is a rate of estimated node time, with a constant for the nodes' size. It does not measure their idle cores.
- Waiting queries retain deltas and states that no budget counts. Owners now [limit their number](slow-coordinators.md).
- A view whose rebuild is deferred after repeated losses still scans without a bound, until its misses have cost up to 16 builds.
- The second owner has no key index. After the first one's death it seeks, and its fill then delays the table's deltas.
