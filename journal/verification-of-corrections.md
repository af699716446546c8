# Checking the corrections at scale

All runs were on a 32-core VM, most of them side by side. The [soak](bugs/rc17.md) and the [comparison of replay](bugs/format-1.md) have their own files.

| Check | Commit | Result |
|---|---|---|
| 31,000 simulator seeds, from 310,001 and from 320,001 | fe90d420 | No violation. |
| Power loss of three voters and nine nodes at once, three times, under 32 senders. Twice the watermarks were deleted too. | d9ba5001 | Ready after 9 s without an operator. All 8,003 loads were stored once, including 312 open pre-commits, 32 of them staged. |
| 65,000 simulator seeds | 3a1c4d0c, bfe6e318, 1f4afaa2 | No violation. |
| 10,000 simulator seeds, from 600,001 | de79b371 | No violation. |
| `random-faults` on `customer`, 360 s, seed 3201, after [a fix of the proxy](bugs/fault-proxy-lookup.md) | bf1136f1 | 41 faults, 25,128 loads and 280,842 answers, with no violation. |
| The same with seed 4301 and 20 two-phase writers | de79b371 | No violation. |
| Upgrades from both releases under checked traffic, going back, and their old backups | de79b371 | Passed. |
| The promise check | 168e2867 | 13 of 14 parts passed. In `refusals`, an unplanned election published a load before the check could block it. |
| The promise check | de79b371 | 13 of 14 parts passed. In `cached-answers`, a coordinator stopped because its watermark directory had vanished: four runs with the same port had shared it by mistake. That part was not repeated. |
| The testers' checkers | de79b371 | 15 of 16 runs passed. With five voters, a coordinator's port once stayed closed after a restart. That run shared its watermark paths with others too, but its logs were not kept. A second run passed. |
| One more such power loss, with deleted watermarks | de79b371 | Ready after 9 s. All 2,387 loads were stored once, including 96 open pre-commits. |
| The first testers' 114 scripts | de79b371 | 110 passed. [RUNBOOK-6](bugs/runbook-6.md) and [CORE-24](bugs/core-24.md) showed. One needs a download, and one `--accept UNKNOWN_COLUMN`; given those, both passed on earlier commits. |
| The long tests, with scenarios at a tenth of their size | From 3a1c4d0c to 1f4afaa2 | Passed, except for [SQL-32](bugs/sql-32.md). `RepeatedRecoveryTest` first had to expect `UNKNOWN_COLUMN`. |

## What the corrections cost

`benchmark --profile customer --seconds 40 --warm-up-seconds 60 --seed 3301`, three alternating runs on an otherwise idle machine, with no violation.
Nothing was tuned or profiled. The backups of staged pre-commits are not part of this traffic, and their latency was not measured.
In an earlier comparison, d9ba5001 used 2.8 to 3.0 coordinator cores instead of 2.6 to 2.8.

| | 2786a892 | de79b371 |
|---|---|---|
| Load p50, ms | 20.2, 19.6, 19.6 | 22.0, 20.2, 21.6 |
| Load p99 | 47, 47, 54 | 57, 52, 59 |
| Query p50 | 3.9, 3.8, 3.9 | 4.1, 3.9, 4.2 |
| Query p99 | 15.3, 16.7, 16.5 | 17.3, 15.4, 17.5 |
