# The test of owner weights and limits

An independent tester (a model) tested [slow coordinators](slow-coordinators.md), [overlapping read barriers](read-barrier.md) and the [owner count of hot tables](large-groups.md). It found no loss and no wrong answer, but
[refusals at a cold start](bugs/cold-start-refusals.md) and [dropped entries that were in use](bugs/former-owner-entries.md).

## Runs

Three voters, four observers and three nodes ran as processes on a shared machine, once for each row. Twelve writers sent labeled loads to DUPLICATE and UNIQUE tables through random coordinators, and repeated them after errors.
Fourteen readers checked that each aggregate or join had whole loads, each once, and every load that was acknowledged or seen before the query began. A final scan checked the tables.
Queries failed only on connections to killed coordinators.

| Faults | Loads | Queries | Observation |
|---|---|---|---|
| The master is killed, and paused for 7 s. An observer is paused for 8 s, and the voters 40 times for 120 ms, so that barrier rounds can overlap. | 5,659 | 21,185 | Each new master served no routed query after about 10 s, and dropped all entries but one. |
| Level 3 with a voter and an observer of 0.3.0: the master is killed and paused, and the old release is master twice. Then the upgrade and level 4. | 5,972 | 21,009 | No query was routed before level 4. |
| Two tables get about 15 MB/s, on coordinators that count one core. One owner is stopped for 60 ms at a time for 25 s. The master and then an owner are killed. | 2,324 | 21,840 | Three coordinators grouped the two tables' loads. The slow one had the weight 0.1 within 10 s, and then no queries or loads. |

With less work than 0.1 cores for each coordinator, a slow owner kept the weight 1, as designed.

| During a routed query of about 20 s | Result |
|---|---|
| The master is killed | The owner answered, and cancelled nothing. |
| The caller is paused | The owner ended the query after 7.6 s. The resumed caller repeated it, and got all groups. |
| The caller is killed | The owner ended the query after 4.6 s. |

## Read, without a find

- A barrier round closes the open batch before it sends its request, and completes only the batches that it has listed. No reply depends on the order of rounds.
- A cancelled query throws, so an owner cannot return a part of a result to a caller that it took for dead.
- The weight 0 gives an infinite or undefined difference in `OwnerSelector`, and both choose correctly.

Not tried: partitions of the network, DDL during moves, and the limit on suspended coordinators on real processes.

## The limit of a shape

On twelve coordinators, queries waited 13,000 s in all for the 16 permits of their shapes, with round trips of 30 to 70 ms and 35% of the CPU time idle. The limit now follows that of all shapes, between 16 and 256.
Releasing the permit after 100 ms would not have helped answers that take 50 ms. This change has a unit test, and no measurement here.
