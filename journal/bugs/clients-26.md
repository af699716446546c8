# CLIENTS-26: a stored quotient had fewer digits than its column

**Found by** an independent tester (a model) of the clients.

**Symptom.** `0.12 / 250000` was stored as 0 in a DECIMAL(20,10).

**Cause.** The quotient was rounded to its own type before the load converted it.

**Fix.** INSERT, CREATE TABLE AS, UPDATE and a load's `columns` tell the planner the column's type, and the quotient is rounded once, to
that scale.

**Cost.** CREATE TABLE AS plans its query twice. A decimal quotient from 1e22 that is stored in a floating-point column overflows.

**Test.** `quotients.test`, and a line of `accepted-loads.txt`.
