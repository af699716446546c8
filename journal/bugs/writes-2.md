# WRITES-2: a load got `Success` and stored no row

**Found by:** an independent tester (a model) of the write path.

**Symptom:** A partial update into two temporary partitions took its label and stored nothing if `REPLACE PARTITION` installed one
of them while it was open.

**Cause:** `KeyLookup.mergeLoads` merged a load only under a staging area that had all its partitions, and nothing noticed the
missing rows. The other lookups also assumed one area, or resolved partition names again.

**Fix:** Every lookup reads by partition id, with one scan for each area, and a load is merged across its areas. `RowAccounting`
compares the input rows with the written and the deliberately omitted ones before a commit: in `Load`, in `GroupWriter` and for
each merged chunk of `CheckedStream`. A mismatch fails the load.

**Cost:** A few sums for each load.

**Test:** `PartialUpdateTest.loadStoresAllRowsIfOneOfItsTemporaryPartitionsIsInstalled`. No test forces a mismatch of the counts.
