# WRITES-23: a full row beside pre-committed partial updates can become too large to read

- **Found by** an independent tester (a model) of WRITES-12's fix, by reading. A run on real processes confirmed it.
- **Symptom.** Twelve pre-committed partial updates of 1 MB and a later INSERT of 5 MB are all accepted. After the commits, `SELECT *` fails.
- **Cause.** `RowSizeRule` applies only to writes that keep stored strings, so `KeyConflicts` learns nothing of a full row.
- **Fix.** Concurrent partial updates of one key leave room for the largest full row, which has 6 MiB (`KeyConflicts`). Tracking full rows
  instead would refuse plain loads after a failover, because a new master does not know the keys of inherited pre-commits.
- **Cost.** Concurrent or pre-committed updates of one key get the retryable `CONFLICT` above 6 MiB of long values in different columns, instead
  of 12 MiB. Updates in sequence still reach 12 MiB.
- **Test.** `KeyConflictTest.keepsRowReadableThatPrecommitsAndFullRowFill`. As an expected failure, it required all twelve pre-commits and let the
  INSERT fail. It now requires the INSERT, six pre-commits, and exactly the values of all accepted writes.
