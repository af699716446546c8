# OTHER-3: table_rows counts replaced rows

- **Found by** an independent tester (a model).
- **Symptom.** After 20,000 keys and 40 reloads of 1,000 of them, it showed 60,000.
- **Cause.** The node had not merged those rows: `SHOW TABLETS` showed 60,000 stored rows too, and a minute later 50,000. `table_rows` follows the
  nodes' reports, and still showed 60,000 another 30 s later.
- **Fix.** None. The figure is an estimate of stored rows, as docs/compatibility.md says. The frozen node decides what to merge, and an exact count
  would need a scan of the table.
- **Cost.** None.
- **Test.** None. `TableStatisticsTest` covers the figure after a merge.
