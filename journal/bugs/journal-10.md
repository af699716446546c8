# JOURNAL-10. A member with an intact disk of a replaced journal is refused for ever

Found by an independent tester (a model) of the journal. An observer that was stopped during a forced recovery at level 2 stayed without a master, also after restarts.

- **Cause:** Only a poll detects a replaced journal, and a member whose disk matches its watermark never polled.
- **Fix:** `ReplacedJournalCheck` polls while a running member has no leader. If the journal was replaced, the member deletes its watermark and exits, and the next start sets its files aside.
- **Cost:** One restart. A member without a leader polls the voters once a second.
- **Test:** `JournalIdentityTest.observerWithCurrentDiskOfReplacedJournalStopsAndIsRefilled`.
