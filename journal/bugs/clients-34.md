# CLIENTS-34: a view with an unaliased `''` column made a dump unrestorable

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** The dump exited with 0, and its restore stopped with error 1064.
- **Cause.** The column's name is empty, so the dump's placeholder view has an empty quoted alias, which the lexer refused.
- **Fix.** A select item accepts that alias, as it already did `AS ''`. Existing dumps restore too.
- **Cost.** None.
- **Test.** `ClientProgramTest.dumpWithViewsRestoresCompletely`.
