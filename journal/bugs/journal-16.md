# JOURNAL-16. A voter that missed a loss report overwrites a restored majority

Found by an independent tester (a model) of the fix for [HISTORY-15](history-15.md). The voter was down during the report. When it returned on its old disk, it truncated the two restored ones.

- **Cause:** It had the outdated leader's first entry, and so the highest term. The reports had left with the other voters' disks.
- **Fix:** A log also counts as outdated if a majority of the voters, none with a known loss, reaches its last index, and has never stored its last term. No election on the present disks can leave that state.
- **Cost:** None.
- **Test:** `VoterPollTest.findsVoterWhoseLastTermNoMajorityHasStored`.
- **Second fix:** If such a voter was elected, its heartbeats erased the others' reports. A candidate now inherits the report of a voter with an equal log: `ConfirmationTest.candidateThatMissedLossReportInheritsIt`.
- **Remains:** The state proves nothing if only a minority was restored, or if the outdated log is longer. This is the remainder of [JOURNAL-12](journal-12.md). The manual says to restore or empty such a voter before it starts.
