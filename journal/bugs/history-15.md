# HISTORY-15: silent nodes withdrew a stored loss report

- **Found by** an independent tester (a model) of request histories.
- **Symptom.** The nodes were down while the voters' disks were restored one at a time. After a minute an outdated voter began an epoch, and overwrote all restored disks.
- **Cause.** Each new master compared the journal with the nodes again, and took a lack of evidence for a confirmation.
- **Fix.** It repeats the stored report. Only a forced recovery or another disk ends one.
- **Cost.** A report that a foreign node caused now needs `force-recovery` even after that node has stopped.
- **Test.** `ForcedRecoveryIdsTest.repeatsLossReportThatNoNodeConfirms`.
- **Second fix.** The tester also saw a running observer skip one entry after such a restore, because the restored voters reuse the outdated master's term. An observer now exits, and is refilled, if that term continues without its report: `ConfirmationTest.observerOfOutdatedJournalStopsIfItsTermContinuesWithoutReport`.
- **Remains.** An observer that missed the report cannot tell the two leaders apart, and only the [metadata digest](rb9.md) stops it. So the manual says to stop the observers.
  A test with one voter and one observer did not reproduce it, and was not kept.
