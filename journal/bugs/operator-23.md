# OPERATOR-23: a view created at feature level 1 was unreadable by 0.1.0

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After going back to 0.1.0, a view with new syntax failed.

**Cause.** A view is stored as text, and nothing tied its syntax to the feature level.

**Fix.** At level 1, `ViewCompatibility` refuses the clauses, functions and optional arguments that 0.1.0 lacks, and names the level. The
list of functions comes from calling each name on a running 0.1.0.

**Cost.** Such views must wait for level 2. Existing ones still open. The check covers syntax only: 0.1.0 still refuses the values, session
variables and nondeterministic correlated subqueries that it never supported, until the cluster is upgraded again.

**Test.** `ViewCompatibilityTest`, which needs the new class and so was not seen failing. Creating the queries of all SQL scripts as views
on both releases showed the bug and its fix.
