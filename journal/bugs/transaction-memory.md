# A large transaction waited for its own memory

- **Found by:** an independent tester (a model) of transactions.
- **Symptom:** On an idle coordinator with a heap of 768 MB, the `COMMIT` of 0.9 MB in each of 100 tables failed after 5 s with `Overloaded`, "retry later". No retry could succeed.
- **Cause:** The load of each table kept its reservation and its rows until the joint record was decided, which needed the later tables' loads.
- **Fix:** A part returns its memory once no replica is still being sent its rows. The same coordinator then committed 10 MB in each of 100 tables. Ten concurrent transactions of 24 MB took 2.2 s instead of 7.0 (one run each, on a shared machine).
- **Test:** `TransactionMemoryTest`.
