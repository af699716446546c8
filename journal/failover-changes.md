# What each failover change gains by itself

**Problem.** ca68284 made [four changes](failover-time.md#from-the-election-to-the-first-load) at once, each from reading logs.

**Method.** 300 nodes on a 32-core VM, at 46b38c8 with a temporary patch that disables one change in a running cluster.
Disabling `ConnectionWarmer` also closes the followers' 600 heartbeat and order connections. The master was killed about every
13 s and restarted 2 s later, so many new masters had little compiled code. Figures are medians and ranges in milliseconds,
for loads sent to the survivors. Answers were checked after each of these faults, without a violation or a refusal.

## At the customer's rate

`--profile customer --rows-per-tablet 10`, three clusters, nine kills for each row, in rotating order.

| Disabled | Longest stall | Load p99 in the 2 s of the kill |
|---|---|---|
| Nothing | 348 (320-455) | 341 (251-465) |
| `ConnectionWarmer` | 388 (252-467) | 422 (189-525) |
| Holding calls until `BeginEpoch` | 345 (260-424) | 348 (115-535) |
| `PendingCommandQueue` | 394 (302-502) | 422 (301-532) |
| The probe's wait for the election | 357 (262-388) | 360 (206-421) |
| All four | 395 (338-862) | 393 (288-1,364) |

The row of `PendingCommandQueue` shows the noise: in five of its kills no order preceded a heartbeat, so the switch had no effect, and
their median is 394 too. Up to 12 calls arrived before `BeginEpoch`. A probe arrived during the election in one of the 54 kills.

## At three times the rate, from the election

To exclude the election's random duration, we timed the waiting loads from the new leader's start until they were visible, and
took their mean for each kill. One cluster with 36,000 tablets, 12,000 loads a minute and unlimited compaction, in random order.
Its time limit ended it during the 38th of 40 kills.

| Disabled | Kills | From the election to visibility |
|---|---|---|
| Nothing | 7 | 362 (195-437) |
| `ConnectionWarmer` | 8 | 504 (172-932) |
| Holding calls | 8 | 344 (231-760) |
| `PendingCommandQueue` | 7 | 368 (134-922) |
| All four | 7 | 411 (247-697) |

The figure rose from about 220 to about 700 ms over the eight minutes, which explains much of each range. The growing partitions
and the repeated restarts are possible causes; we did not profile it.

The same cluster first had eight pauses of the master, and in four a probe arrived during the election. The figure was then 221
and 255 ms with the wait, and 334 and 459 without. The other four had 202 to 413.

## Decisions

We had expected each change to save a backoff of up to 320 ms. Together they save about 50 ms at the median, which is within the noise.

| Change | Gain | Cost | Decision |
|---|---|---|---|
| `ConnectionWarmer` | 40 and 140 ms at the median, with overlapping ranges | Two idle connections per node on each follower | Kept |
| Holding calls | None | 16 lines | Removed in b4c2828 |
| `PendingCommandQueue` | None resolved | One class, and a set look-up per order | Kept, because since 4cfbeec, which these runs precede, it triggers a node's deferred first heartbeat |
| The probe's wait | None after a kill; perhaps 150 ms after half of the pauses | One line | Kept |

`MasterWarmUp` was not run again, so its only figures are those of [six starved nodes](failover-time.md#cold-code).
