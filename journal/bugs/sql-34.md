# SQL-34: writes lost the JSON type

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** `CREATE TABLE c AS SELECT doc->'$.hub' hub` stored `"cork"` with its quotes in a text column, so `hub = 'cork'` found nothing.
  `TRUE` was stored in a JSON column as the number 1.
- **Cause.** A result column had only the engine's type, STRING. A BOOLEAN was formatted as for a text column.
- **Fix.** `ResultColumn` says whether it is JSON, which a view's description shows too. A JSON column stores `true` or `false`.
  Existing tables and values do not change.
- **Test.** `json.test`.
