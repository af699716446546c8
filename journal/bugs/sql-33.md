# SQL-33: after a database was renamed, its views read another database

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** After `ALTER DATABASE staging RENAME live`, `live.report` failed with error 1049, or returned the rows of a new `staging`,
  also to a user with a grant only on `live`.
- **Cause.** A view stores the database of its unqualified tables by name, and a rename left that name.
- **Fix.** At feature level 3, a rename, or a `RECOVER` under another name, updates the name in the database's own views.
  Qualified names, and the views of other databases, follow the name, as `SHOW CREATE VIEW` prints them.
- **Remains.** Levels 1 and 2 must replay as before. After a rename at those levels, define the views again.
- **Test.** `DatabaseRenameReplayTest`, where `renamesDefaultDatabaseAtLevelTwo` is expected to fail.
