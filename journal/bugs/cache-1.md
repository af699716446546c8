# CACHE-1: a cached pane omitted the rows of pruned buckets

**Found by** an independent tester (a model) of the caches.

**Symptom.** A sliding-window panel without a date filter counted 189,101 of 189,501 rows: half of one acknowledged load was missing.

**Cause.** Another panel's `ship_date = X` pruned buckets. While the partition had only that date, its cached range implied the
condition, so `RangeFilter` removed it from the scan but kept the pruned buckets. The entry's view then covered the whole partition
while it remembered one bucket. Every later scan for that entry read too little: the next pane, a build at a newer image, and the
background check ([CACHE-2](cache-2.md)).

**Fix.** A range no longer removes conditions on a distribution column from a scan with pruned buckets. `AccessPath` already puts those
conditions into the view, so the view alone excludes the other buckets, at every version. Conditions that a partition's bounds imply are
still removed, because the bounds hold for all versions. Entries are not copied between releases, so an older peer cannot pass a wrong one on.

**Cost.** Such a query no longer shares the entry of the unfiltered one.

**Test.** `RangePrunerTest.nextPaneCoversBucketsThatAnImpliedEqualityPruned`, which gave wrong rows before the fix.
`CacheScheduleDifferentialTest` generates sliding windows, pruning, evictions and loads during reads, and also fails without the fix.
