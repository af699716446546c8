# JOURNAL-15. Silent nodes withdraw a loss report in the term of a forgotten recovery

Found by an independent tester (a model) of the fixes for [HISTORY-13](history-13.md) and [HISTORY-15](history-15.md). The nodes were down during the restore, and an outdated voter overwrote all restored disks.

- **Cause:** A master in the term of a forced recovery ignored the stored report.
- **Fix:** It repeats the report too. A new order starts a later range of terms, and so ends it.
- **Cost:** None.
- **Test:** `ForcedRecoveryIdsTest.repeatsLossReportThatNoNodeConfirms`.
