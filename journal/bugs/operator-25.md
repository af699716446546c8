# OPERATOR-25: an index on a hidden column made every export fail

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `export` failed with "Unknown column".
- **Cause.** CREATE TABLE resolved its indexes before it added the hidden columns.
- **Fix.** It resolves them last.
- **Cost.** None.
- **Test.** `StoredDefinitionTest`.
