# A short outage failed a rewrite

Found by an independent tester (a model), in [the combined check](../combined-check.md). No data was lost.

## Symptom

During the loss of a zone, rewrites of tables with 140,000 rows reported over a million copied rows. With a small table the job failed within 4 s: "Partition 't' was copied 51 times".

## Cause

A partition had a committed version that could not become visible, for lack of a replica majority in it or in another table of the same transaction. No log had that version, because its writer had died or it was staged before the rewrite.
The job copied the visible version, missed the committed one in the logs, and started again at once, from the same visible version.

## Fix

Before a restart, the job waits until the partition's commits are visible, and says so in `Msg`. The new copy then includes the missing version, so each one costs at most one restart.

`RewriteOutageTest` failed with that message before the fix.
