# RE7: failed statements left objects behind

Found by a review of the project's own records. With a full recycle bin, a failed CREATE TABLE AS SELECT kept its table.

**Cause.** The table went to the bin, in case another client had loaded it.

**Fix.** From level 3, replay purges it if nothing has, which needs no room in the bin.

**Cost.** None.

**Test.** `WriteOutcomeTest.failedCreateTableAsSelectNeedsNoRecycleBin`.

**Levels 1 and 2.** The master now turns the drop into a forced one if no transaction has used the table, with no commit in flight
(`CatalogChangeRaceTest.purgesOnlyTableWithoutCommitInFlight`).

**By design.** A failed load keeps its empty automatic partitions until the limit needs their room: dropping them at once would fail the other
open loads that have routed rows to them.
