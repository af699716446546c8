# CLIENTS-12: a dump restored another bucket count and another view

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A partition with 8 buckets came back with 1, and a view read the table of another database.
- **Cause.** `TablePrinter` omitted the partition's bucket count and the view's default database.
- **Fix.** A partition prints and accepts the property `buckets`. `ViewPrinter` qualifies the table names of a view that was created from another
  database.
- **Cost.** A column without an alias is named after its text, so it is restored under another name if that text has such a table name or a comment.
- **Test.** `TableDefinitionTest`, `ViewPrinterTest`, `ClientProgramTest.dumpRestoresSequenceValuesAndMeaningOfViews`.
