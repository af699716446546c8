# CLIENTS-8: an overflow error showed the stored SUM to a user without SELECT_PRIV

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A load of the type's maximum failed with `would reach 9223372036978232596`: the sent value plus the stored one.
- **Cause.** `SumRangeRule` printed the total.
- **Fix.** The error names the key, the column and its range.
- **Cost.** None.
- **Test.** `AccountAccessTest.hidesStoredSumFromLoader`.
- **Remains.** Whether a load overflows depends on the stored sum, so a series of aborted two-phase loads can narrow it down. Hiding that would mean
  accepting the overflow.
