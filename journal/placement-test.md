# A test of heat placement

An independent tester (a model) tested [heat placement](heat-placement.md) on a shared machine. It found no loss and no wrong answer.

## Finds

| Find | Shown in | Fixed |
|---|---|---|
| [A streamed result failed after its tablets had moved](bugs/query-after-moves.md) | Real processes, once with three replicas and once with one. The latter passed without heat, and both cases passed after the fix. | Yes |
| [A failover failed a stream whose second move was waiting](bugs/stream-after-heat-moves.md) | The simulator only. On real processes, the streams survived four failovers in that state. | Yes |
| [A move that had waited for a stream paused commits](bugs/stream-after-heat-moves.md) | The simulator | Yes |
| [A dropped table counted as empty, and an index as wide as its table](bugs/heat-row-sizes.md) | Unit tests. On real processes, the trial's table was small enough to move anyway. | Yes |
| A stream fails, retryably, if its coordinator pauses for 6 s while a move waits | The simulator | No |

## What found nothing

**Real processes.** 3 coordinators and 12 nodes. Each round of about 20 s heated a new table of 4 buckets and an index, with about 20 loads a second, some of them two-phase.
Queries checked each acknowledged load's row count and an index look-up. The rounds added, in combinations:

- logged and staged pre-commits, and streams of 14 MB, that stayed open across the moves;
- one or two replicas, and a UNIQUE key;
- a killed or paused master, or a killed node;
- `DROP INDEX` and `CREATE INDEX` during the moves.

No load failed, and the slowest took 2.0 s. The counter of repair pauses was 0 whenever it was read.

**The simulator.** Its clusters of three to six nodes leave little to spread. So two of the runs replaced the planner by one that moves a quarter of each active partition's shares every second, without a cooldown.
That planner is not in the project.

| Code | Planner | Seeds | Heat moves | Violations |
|---|---|---|---|---|
| Before the fixes | The real one | 700,001 to 701,500 | Not counted | 0 |
| Before | Random | 710,001 to 710,600 | 36,048 | 0 |
| After | The real one | 720,001 to 721,000 | Not counted | 0 |
| After | Random | 730,001 to 730,800 | 62,919 | 0 |

**Long tests.** `RepairScenariosTest` (at a scale of 0.1), `RepairProgressTest`, `PrecommitRepairTest` and `HeatPlacementTest` passed after the fixes.

**Only read:** `FlapDetector`, `ScanMeter`, and the filling of gaps beside a paused node. **Not tested:** heat during a rolling upgrade, an export or a recovery.

## Suspected, not measured

- Moves that wait for streams count toward the planner's 128 pending moves. Many long streams could delay the moves of other tables.
- One large load counts as heat once small loads follow it: 1.2 million rows of 201 columns, and then tiny loads, were followed by 9 moves of 640 MB in all; the cause is inferred.
- A suspended coordinator shows only in the master's log, not in `SHOW FRONTENDS` or a metric.
