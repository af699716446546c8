# OPERATOR-26: a partition prefix made every export fail

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `export` refused a prefix with a control character, or a long one from 0.1.0.
- **Cause.** Stored names and prefixes were judged by the rules for new ones.
- **Fix.** A manifest accepts any partition name that is not blank, and a prefix of any length.
- **Cost.** None.
- **Test.** `StoredDefinitionTest`.
