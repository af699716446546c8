# CORE-12. An observer keeps entries that a forced recovery discarded

Found by an independent tester (a model) of the core. It stayed ready and missed later loads.

- **Cause:** SOFAJRaft ignores entries at applied indexes, and terms were used twice.
- **Fix:** A forced recovery starts a new range of terms, and a member whose committed entries contradict the leader exits. [The design](../journal-identity.md) explains it.
- **Cost:** One restart and copy of the journal.
- **Test:** `ForcedRecoveryTest`.
