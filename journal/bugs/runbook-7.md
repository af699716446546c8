# RUNBOOK-7. A repeated bootstrap hides the loss of a majority

Found by an independent tester (a model) of the runbooks. After `bootstrap` on two emptied voters, the third's outdated journal was served.

- **Cause:** A bootstrapped disk did not count as lost.
- **Fix:** It does if another voter has a log.
- **Cost:** None.
- **Test:** `JournalIdentityTest`.
