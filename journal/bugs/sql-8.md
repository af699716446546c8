# SQL-8: `window_funnel` misordered tied rows

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** With the conditions hub, road, hub and two scans in one second, the result was 1 and not 3.

**Cause.** Ties were sorted by the bit mask of their conditions, in which the last condition decides.

**Fix.** No fixed order suits a row that satisfies several conditions, so `TiedEvents` matches tied rows with a chain's next events. In mode
`default` each chain gets its best order. In `fixed` and `deduplication` all chains need one order, which is that of the longest chain that
the rows continue.

**Cost.** The rows of one time are buffered, at most 64 for each set of conditions.

**Test.** `FunnelAccumulatorTest`. Its model sorted ties by the mask too. It now covers the rows without such ties, and an exhaustive search
covers mode `default` with them.
