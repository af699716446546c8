# HISTORY-24: a failed two-phase load that read stored sums was never aborted

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A small two-phase load failed after a `TRUNCATE`. Its backup partition stayed, even without any table, and `DECOMMISSION` did not end.
- **Cause.** `LoadDispatcher` committed a `CheckedStream` that nothing aborted if `commit` threw. `Load.close` aborts only the stream of a large load.
- **Fix.** `CheckedStream.commit` aborts its transactions if it throws.
- **Cost.** None.
- **Test.** `KeyLookupTest.abortsCheckedStreamWhoseCommitThrows`.
