# Which rowsets the node merges

## Problem

P6 says that a replica with five mergeable rowsets is eventually compacted. Every byte that a merge writes stays on disk
for 600 s, so write amplification is disk space. A node receives about 11 MB of rows in ten minutes at the benchmark's
highest rate, and may use 80 MiB.

## Options

A simulation of the busiest replica: 7,800 rowsets of 370 bytes on top of 5 KB, without rate limits.

| Policy | Bytes merged per byte loaded | Merges | Highest count |
|---|---|---|---|
| Merge everything at five rowsets | 979 | 1,950 | 5 |
| At five, merge the lightest neighbours | 20.2 | 4,864 | 5 |
| **Merge five or more only if none is over a quarter of the total** | 4.8 | 1,564 | 17 |

Only the third fits. It can leave five uneven rowsets alone for ever, so the second policy is its fallback once a
replica is idle, or has 32 mergeable rowsets. "Idle" grows from 2 s to 60 s with the replica's size, since otherwise a
trickle of loads would bring back the second policy's amplification.

The price is a resting count that grows with the logarithm of the data. Real nodes ended ten minutes with highest counts
of 17 to 24, and had merged away 99% of what they published. After 35 s that share was only 93%, so a short run can fail
the benchmark's level-off test at a rate that is sustainable.

## Pacing

The rates are applied as due times, not as sleeps: a merge is chosen, waits while its inputs still count, and is then
executed at once. A merge is capped at about two seconds of rate, because the count falls only when it ends; a merge of
1,000 rowsets would show a coordinator no progress for a minute. Rounds run every 100 ms, and a merge's record is
synced by the next order, or else by the next round.
