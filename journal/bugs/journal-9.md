# JOURNAL-9. A resumed observer answers from entries that a forced recovery discarded

Found by an independent tester (a model) of the journal. For up to 0.8 s it missed loads that were acknowledged after the recovery.

- **Cause:** It compared its last entry's term with its own term, which is the old one until a heartbeat arrives. With one voter, SOFAJRaft also gives a read index to a member that it does not list.
- **Fix:** A member refuses a read index from a term that it has not entered, or whose term the reply does not state. The check also covers entries that are not durable yet.
- **Cost:** A read barrier is repeated if it overtakes a new term's first heartbeat.
- **Test:** `ForcedRecoveryTest.unlistedObserverAnswersNoReadFromDiscardedEntries`. The same window made `observerWithDiscardedEntriesStopsAndIsRefilled` fail once before the fix.
