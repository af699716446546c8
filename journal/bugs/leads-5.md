# LEADS-5: labels of overwritten partitions were reported as removed

Found by an independent tester (a model) of earlier testers' leads. After an INSERT OVERWRITE that kept the rows, a retry was
advised to load them again.

**Cause.** Presence was decided by partition ids alone.

**Fix.** Level 3 records each replaced partition in the label index. Its labels then count as inherited, like those of a replaced
table.

**Cost.** One small entry for each replaced partition, forever.

**Test.** `LabelInheritanceTest.overwrittenPartitionKeepsItsLabelsUntilTruncation`.

**What remains.** Overwrites that were journaled below level 3.
