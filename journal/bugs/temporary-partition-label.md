# A label of a temporary partition was reported as loaded into the regular ones

Found by an independent tester (a model) of the core. The retry got `FINISHED` without a notice, although no query of the table saw the rows.

**Cause.** The check asked only whether the load's partitions still exist.

**Fix.** The message says that the rows wait in temporary partitions.

**Cost.** None.

**Test.** `WriteOutcomeTest.retryLearnsThatItsRowsAreInTemporaryPartition`.
