# OPERATOR-15: a recovery undid a widened DATETIME key

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A DELETE rounded the key that it had read, and removed another row.
- **Cause.** Only the catalog knows a precision, and nothing compared it with later rows.
- **Fix.** `PrecisionCheck` scans the DATETIME columns of partitions with later loads, and reports the risk `WIDENED_COLUMN`.
- **Cost.** A recovery reads those columns once.
- **Test.** `RecoveredStateTest`.
- **Second fix.** It also compares the lengths of CHAR and VARCHAR columns: `reportsAStringColumnThatWasWidenedAfterTheBackup`.
