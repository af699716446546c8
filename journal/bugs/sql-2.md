# SQL-2: a chain of EXCEPT ALL returned too many rows

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** Three copies minus one minus one gave two.

**Cause.** The copies of each right operand were numbered from 1, so all operands removed the same copies.

**Fix.** The right operands are combined by UNION ALL, and numbered together.

**Test.** `binding.test`.
