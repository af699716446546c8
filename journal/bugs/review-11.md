# REVIEW-11: a large average overflowed beside a division in another branch

**Found by** an independent tester (a model) of the fix of [RB5](rb5.md).

**Symptom.** For a view's average of 1e22 or more, `greatest(x, 1 / x)` failed with error 1690.

**Cause.** In the fallback to the rounded columns, the guard digits of the division widened the other branch again.

**Fix.** There, a narrower quotient is rounded to the common type of the branches.

**Remains.** A branch such as `x / 2` that has the common type itself still overflows, as in the previous release.

**Test.** `quotients.test`. It was not seen failing; the tester's script showed the bug.
