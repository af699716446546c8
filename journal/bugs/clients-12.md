# CLIENTS-12: a dump restored another bucket count and another view

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A partition with 8 buckets came back with 1, and a view read the table of another database.
- **Cause.** `TablePrinter` omitted the partition's bucket count and the view's default database.
- **Fix.** A partition prints and accepts the property `buckets`.
- **Cost.** None.
- **Test.** `TableDefinitionTest`.
- **Remains.** The view's default database is still omitted.
