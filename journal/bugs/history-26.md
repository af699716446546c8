# HISTORY-26: one pre-commit stopped the expiry of all dynamic partitions of its table

- **Found by** an independent tester (a model) of the core.
- **Symptom.** While one expired partition had a pre-committed load, the table's other expired partitions stayed too.
- **Cause.** One command dropped all expired partitions, and it was refused as a whole.
- **Fix.** Those with a pre-commit get a command of their own. Its refusal still raises the alert.
- **Cost.** None.
- **Test.** `SkewedClockTest.precommitDelaysExpiryOfOnlyItsPartition`.
