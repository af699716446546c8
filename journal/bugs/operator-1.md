# OPERATOR-1. A disk of an earlier journal reports ready

Found by an independent tester (a model) of the operator's tools. A follower on its disk from before a recovery answered without acknowledged loads.

- **Cause:** That of [CORE-6](core-6.md).
- **Fix:** That of CORE-6. `ADD` also refuses a coordinator with another journal.
- **Cost:** See CORE-6.
- **Test:** `JournalIdentityTest`.
