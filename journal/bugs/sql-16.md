# SQL-16: a qualifier bound to a table whose name differs in case

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `EXISTS (... WHERE Shipments.id = shipments.id)` lost its correlation.

**Cause.** Table names are case-sensitive, but qualifiers ignored case.

**Fix.** A qualifier ignores case only if no table of this or an enclosing query has its exact spelling.

**Test.** `binding.test`.
