# A `TRUNCATE` failed behind a rewrite's switch

- **Found by** `RewriteDifferentialTest`, in one of 30 cases.
- **Symptom.** Error 1213, "The partitions of table 't' changed concurrently". A partition that was being added had the same effect.
- **Cause.** The master placed the new partitions by its image, while a command in flight changed their number or their bucket counts.
- **Fix.** Every `TRUNCATE` now holds other commands back and waits for those in flight, as one with `FORCE` did. A retry would have needed a new request id, and could lose again.
- **Cost.** One more journal entry, during which the table's commits wait.
- **Test.** `CatalogChangeRaceTest.truncatesThePartitionsThatACommandInFlightLeaves` failed before the fix.
