# SQL-15: `ANTI JOIN` ran as an inner join

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `a ANTI JOIN b` returned the opposite rows.

**Cause.** The keyword was read as the alias of `a`.

**Fix.** Directly before a join and without AS, the words ANTI, SEMI, ASOF, ANY, POSITIONAL and PASTE are a syntax error. From the leads:
`PARTITION (name)` no longer reads a temporary partition, nor `TEMPORARY PARTITION (name)` a regular one.

**Cost.** Stored views are exempt so that they still open, and keep their old meaning.

**Test.** `binding.test` and `arguments.test`.
