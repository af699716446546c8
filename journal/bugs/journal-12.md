# JOURNAL-12. An outdated master overwrites the disks that are restored on its advice

Found by an independent tester (a model) of the fix for [RA6](ra6.md). Three voters reported a loss and got their current disks back one at a time. Nine acknowledged loads were erased from all three. Restored together without a reboot, the voters rejected the disks as old.

- **Cause:** A leader that reports a loss still replicates its term's first entry, which truncates a longer log of an earlier term. The watermarks hold that entry too.
- **Fix:** The report is stored in the member record, and followers copy it from their leader's heartbeats. A starting member without it does not start Raft while voters with it lead, form a majority or hold the highest log. Such a journal replaces no other, and its watermarks do not apply to another disk. A forced recovery ends the report. Without a report nothing changes, so a plain power loss needs no operator.
- **Cost:** `MemberRecord` and `JournalDescriptor` have a new field. One restored disk with a higher term no longer takes over by itself: the outdated voters must be restored or emptied first.
- **Test:** `ConfirmationTest.currentDisksRestoredOneByOneKeepTheirEntries`, `watermarksOfOutdatedJournalDoNotRejectCurrentDisks` and `VoterPollTest.journalWithReportedLossReplacesNoOther`. `voterThatMissedForcedRecoveryDoesNotBlockStartAfterPowerLoss` and `findsOutdatedVotersOnlyIfTheyCanOverwriteAnotherLog` limit the new wait, and were not seen failing.
- **Remains:** A disk that is restored before the loss is reported, or before the next heartbeat has spread the report, can still be truncated. Until then its entries look like an uncommitted suffix, which a leader may have to replace before it can compare anything. The manual says to stop all coordinators in that case. `currentDiskRestoredBeforeLossReportKeepsItsEntries` is expected to fail. No fix was built: the library starts a leader only once that entry is committed, so the comparison cannot come first.
