# CLIENTS-22: csv_with_names with columns and skip_lines lost the first row

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `skip_lines:1` skipped the header, and the first data row was taken for a header that `columns` renames.
- **Cause.** With `columns`, any header row was accepted by position.
- **Fix.** The load fails if the header row names no field and a skipped line has a text for every field.
- **Cost.** None.
- **Test.** `InputFormatTest.takesNoDataRowForSkippedHeader`.
