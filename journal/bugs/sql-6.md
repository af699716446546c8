# SQL-6: `corr` and `covar` counted text that is no number as 0

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** Three points on a line and one empty reading gave -0.316.

**Cause.** The other argument was tested for NULL before its conversion to DOUBLE.

**Fix.** It is tested after the conversion. From the same list of leads: `window_funnel` fails for a number that is no date, where it gave
NULL.

**Test.** `arguments.test`.
