# Checking the corrections at scale

All runs were on a 32-core VM, most of them side by side. The [soak](bugs/rc17.md) and the [comparison of replay](bugs/format-1.md) have their own files.

| Check | Commit | Result |
|---|---|---|
| 31,000 simulator seeds, from 310,001 and from 320,001 | fe90d420 | No violation. |
| Power loss of three voters and nine nodes at once, three times, under 32 senders. Twice the watermarks were deleted too. | d9ba5001 | Ready after 9 s without an operator. All 8,003 loads were stored once, including 312 open pre-commits, 32 of them staged. |
| The promise check | d9ba5001 | 13 of 14 parts passed; `refusals` found [CORE-19](bugs/core-19.md). |
| `random-faults` on `customer`, 360 s, seed 3201 | d9ba5001 | **No verdict**, see below. |

## 300 nodes under faults

The cluster recovered after each of 38 faults. During the final fencing check, the two running voters reached neither each other nor the
nodes for 54 s, and loads stayed refused. The driver then reached its limit of 20,000 descriptors, so the answers were never checked.
All of those links pass through the driver's proxy, which looks up the owner of every new connection once a rule needs it. We suspect that proxy,
but have not shown it.

## What the corrections cost

`benchmark --profile customer --seconds 40 --warm-up-seconds 60 --seed 3301`, three alternating runs on an otherwise idle machine, with no violation.
Nothing was tuned or profiled. The backups of staged pre-commits are not part of this traffic, and their latency was not measured.

| | 2786a892 | d9ba5001 |
|---|---|---|
| Load p50, ms | 19.4, 20.2, 19.7 | 21.8, 20.2, 21.8 |
| Load p99 | 47, 54, 60 | 58, 50, 55 |
| Query p50 | 3.9, 4.0, 3.9 | 4.4, 3.9, 4.2 |
| Query p99 | 15.4, 16.7, 15.3 | 18.6, 16.2, 17.9 |
| Coordinator cores | 2.6, 2.8, 2.6 | 3.0, 2.8, 2.9 |
