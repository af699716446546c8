# WRITES-25: a DATETIME was stored in a text column with other fraction digits

**Found by** an independent tester (a model) of the write path.

**Symptom.** `SET note = seen` stored `10:00:00.500000` for a DATETIME(3), whose CAST gives `10:00:00.500`.

**Cause.** The load formatted the value, and does not know its declared digits.

**Fix.** The planner converts it for a text column, in `StoredValues`.

**Cost.** A whole-second DATETIME(3) no longer fits a VARCHAR(19), and fails with error 1366. `CAST(value AS DATETIME(0))` fits.

**Test.** `quotients.test`.
