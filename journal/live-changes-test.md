# An independent test of changes without a rewrite

By an independent tester (a model), of [widened columns](widened-columns.md) and [replica counts](replica-count-changes.md). The machine was shared.

## An open JSON load follows a widening

A CDC sink alters the table between two rows of one load, which failed that load and restarted the job.
The load must know, for each block of 256 KiB, that no earlier statement gave a column another type. A block that was converted too early may have rounded a value.

| Option | Result |
|---|---|
| Wait for a read barrier before each block | Rejected on paper: a round trip to the master for each 256 KiB of every JSON load |
| Read only the local image | Wrong if the statement ran on another coordinator, and this one lags |
| Read the local image, and start a barrier that nobody waits for | Built. When the image shows a change, the load reads the previous block's barrier. If that has the change too, the load fails as before. |

The load then casts its buffered and logged rows through each generation, as a scan would. The code that added a column to them does both now.
A load with rows on the nodes cannot change its columns (W1). It commits as a writer of the old generation if only the range grew, and no value was rejected or became NULL.
The JSON reader turns `true` into 1 for a number before anyone knows of the change, so such a field still fails the load if its column becomes a string.

The test of this found that [chunked two-phase loads were staged](bugs/chunked-precommit-staged.md).

## Two earlier leads

**"A voter was removed without a complete majority".** The checker was wrong. It took the factor from the table's default, which a change of existing partitions leaves at 3.
It now takes the layout's, and `ReplicationFactorChecker` checks every change of that number.

**`possibly_removed` turns on in a second export.** `ManifestRoundTripTest` shows it at seed 263, step 270, and in no earlier seed. A transaction over two tables is committed and not yet visible; one table is truncated, and the two are swapped.
The source answers for each table with that table's own part, and says "present" twice. An import has the transaction's partitions and no swaps, and sees that one is gone.
So the second export is the accurate one. The label stays taken in both, and only the warning in the reply to a retry differs. It is [fixed](bugs/transaction-label-notice.md#after-a-swap-of-its-two-tables).

## What found nothing

| Test | Size |
|---|---|
| Each source type widened to each allowed target, with extreme values, defaults, and whole and partial rows that omit the column | 14 source types |
| `BEGIN` over two tables across a widening, an `UPDATE` and a reordering; `LIKE`, `AS SELECT`, `INSERT OVERWRITE`, a renamed and a dropped indexed column | By hand |
| A recovery from a manifest that predates a widening | It is refused with `UNKNOWN_COLUMN`. |
| Three coordinators, with seven cached panels, keyed views and an index look-up compared with a model after each step: whole, partial and deleting loads, pre-commits, `UPDATE`, widenings, reorderings and replica counts | 116 steps, with 6 widenings |
| Four writers, half of their loads in two phases, while the replica count went 3, 1, 3, 2, 5, 1, 4. A node or the master was killed after each statement. | 258 loads, each stored once |
| An export during a change from 5 replicas to 1, with two pre-commits from before a widening, and a recovery from it | One run |
| The simulator, with replica counts and widenings under all its faults (`AlterWorkload`) | Seeds 2,000,000 to 2,000,199 |

With an injected defect, a marker that never exceeds 1, four of the 16 seeds that CI runs reported a violation.

## Not tested

- Routine Load across a widening. By its code, a batch reads the table behind a barrier that follows its records.
- Cache entries that are restored from disk after a widening. The random run drew no restart.
- `BUCKETS AUTO` with partitions of gigabytes. Ten small partitions in quick succession each kept the initial 10 buckets.
- The CPU time of the read barrier that each block of a buffered JSON load now starts. It was [measured and reduced later](write-cpu.md#changes).
