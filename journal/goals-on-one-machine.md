# The goals at full size on one machine

After [shared pre-commits](shared-precommits.md), [the key index](key-index.md), [keyed views](keyed-views.md) and [indexes](secondary-indexes.md) had landed, and before their independent tests.
Each scenario ran **once** at scale 1, on a 32-core VM that ran nothing else, with a seed (21) that had not been used for tuning and a window of 30 s.
Times are p50 / p99 in ms. No request failed or was refused, rowset counts were level, and all 281,000 answers were verified.

| Scenario | Data in | Warm-up | Visible, all that was offered | Loads | Queries | Cores: coordinators, nodes | Goal |
|---|---|---|---|---|---|---|---|
| `bi` | Disk | 70 s | 41,000 rows/s | 52 / 186 | 16 / 316; substring searches 656 / 996 | 19, 1.7 | G23's p99 is met, but see [the repeat](#a-repeat-of-the-bi-run) |
| `selective` | Disk | 60 s | 30,600 rows/s | 485 / 900 | 4 / 30 | 6.2, 3.7 | G24 is met |
| `checkpoints` | Disk | 30 s | 200,000 rows/s | 783 / **4,664** | 4 / 72 | 2.9, 2.6 | G21 is not met |
| `single-table`, appends | Memory | 30 s | 525,000 rows/s | 161 / 274 | 9 / 73 | 4.3, 5.9 | G21, apart from the disk |
| The same with upserts | Memory | 30 s | 523,000 rows/s | 182 / 300 | 38 / 203 | 6.7, 6.8 | Likewise |
| `mixed` | Memory | 55 s | 101 MB/s | 57 / **936** | 8 / 47 | 6.7, 5.6 | G20's load p99 is not met |

The single table's arrivals are Poisson at 535,000 rows a second, and this seed offered 2% less. *Memory* is a tmpfs, where an fsync is free: those rows show what remains without
[the disk's limit](full-scale-writes.md), and are no result for a durable cluster. They show that the key index follows whole-row upserts, so the disk is probably why those [fell behind](key-index.md#results).

## What stands in the way

- **G20.** Without the disk, large loads take 42 / 453, small ones 19 / 489, and two-phase loads 265 / 1,174. The p99 is still the checkpoint in the peak.
- **Checkpoints.** Their p99 is six times the median, on an almost idle machine. The run does not show which checkpoint was slow, or why.
- **G23's cost.** 300 queries a second take 19 coordinator cores, because each of the three coordinators maintains every view. The slowest panels are the anti joins (91 to 113 / 446 to 612) and the top customers (34 / 875).
- **Loads beside selective queries** take nine times as long as beside BI queries, at the same tables and a lower rate. That was not investigated. The preload also took 66 s against 44, so the disk may have been throttled.

## A repeat of the BI run

After the testers' fixes, with seed 22, on another otherwise idle 32-core VM: queries took 35 / **2,659**, substring searches 21,674 / 32,197, and loads 113 / 526. All 22,353 answers were verified, and none failed, but
26 attempts were refused because no replica could still serve their version. **So G23 is not met reliably.**

The machine was 9% idle. The coordinators used 4.1, 11.2 and 6.3 cores, nearly all in request threads, and the nodes 6.2 against 1.7. The p99 is that of `anti_join_list` (349 / 11,091), whose top rows are
rebuilt when they are used up. The seed, the VM and the build all differ from the first run, so the cause is not known. The fixes added byte limits and a background check to keyed views; time the builds before and after them alternately.
