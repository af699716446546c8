# A widening made the cache report a defect

Found by an independent tester (a model), in [the combined check](../combined-check.md). No answer was wrong.

## Symptom

Seconds after a column was widened for the second time, both owners of a `UNIQUE` table logged "A cached result differed from a scan". Each dropped its whole cache and stopped copying from peers until its restart, and the master raised an alert.

## Cause

A widened column gets a new id, so queries get new entries. The old ones stay until they expire, and the verifier went on advancing them and comparing them with scans.
Their deltas treat a write of the new column as one that omits theirs. But it also sets the marker, by which their scan then selects another generation.

With a verifier that logged each comparison, 26 of 244 differed for entries and keyed views of a former column, and none of 230 for those of current columns.

## Fix

The verifier skips an entry or keyed view that reads a column which its table no longer has. No query reads those at a later version.

`WidenedCacheVerificationTest` failed before the fix. Two earlier forms of it, with 20,000 rows, one updated key and no full upsert, passed without the fix; we did not find out which of those mattered.
