# HISTORY-12: a truncated label of a staging table counted as loaded after two swaps

Found by an independent tester (a model) of the core. The reply was `FINISHED` without a notice.

**Cause.** A swap replaces the staging table's events with those of its predecessor.

**Fix.** From level 3, the record of the lineage that it joins keeps its own truncation and partition removal.

**Cost.** None.

**Test.** `LabelInheritanceTest.truncatedLoadOfStagingTableStaysRemovedAcrossSwaps`.
