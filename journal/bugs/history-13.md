# HISTORY-13. An observer's term starts a forced recovery that nobody ordered

Found by an independent tester (a model) of request histories. The voters rebooted with disks from before an earlier forced recovery, while an observer kept running. They answered without two acknowledged loads, and reported no loss.

- **Cause:** The master took a term in a new range for the operator's order, and skipped the comparison with the nodes. The observer had passed on the term of the earlier recovery.
- **Fix:** If a node has an epoch of that range or a later one, the master reports a loss, unless its own process got the order. This holds whichever member passed the term on.
- **Cost:** A second forced recovery from the same old disks needs another order if a voter without one is elected. Reads after a forced recovery wait until the nodes' epochs are read.
- **Test:** `ForcedRecoveryIdsTest.reportsLossIfTermMayBeThatOfForgottenRecovery`.
- **Second fix:** The term still counted as an order if every node was silent or fenced by another journal. A master without its own order now reports a loss then too: `ForcedRecoveryIdsTest.reportsLossWithoutOrderIfNoNodeHasEpochOfThisJournal`. So a forced recovery without running nodes can need a second order. This case was not shown on real processes: in the one attempt, an only voter already waited for the operator.
