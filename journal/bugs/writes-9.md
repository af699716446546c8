# WRITES-9: a deletion and an UPDATE lost to the stored sequence value

Found by an independent tester (a model) of the write path. A deletion with an empty NOT NULL sequence field, and `SET version =
version + 1e0`, were confirmed without effect.

**Cause.** A deleted row got 0 in every empty value column. UPDATE compared as DOUBLE, and the load then rounded the value down.

**Fix.** A deletion needs its sequence value like its key. UPDATE compares the converted value with the stored one.

**Cost.** Such a deletion is now a rejected row. An UPDATE that assigns the sequence column converts it twice.

**Test.** `WriteOutcomeTest`.
