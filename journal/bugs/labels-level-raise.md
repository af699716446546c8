# Released labels returned when the feature level rose to 3

Found by an independent tester (a model) of the write path, in the code. A replay test confirmed it.

**Cause.** At level 3, `CLEAN LABEL` kept a label if its table had ever been part of a lineage that still exists, even long before the load.
That rule also applied to releases from level 2.

**Fix.** Only the lineages of the load itself count. A label still returns if a live table has inherited it: level 2 released that one by
mistake, and a retry would duplicate its rows.

**Cost.** One more read of the label index for a label of a purged table.

**Test.** `LabelInheritanceTest.labelOfDroppedLineageStaysReleasedAfterLevelIsRaised`.
