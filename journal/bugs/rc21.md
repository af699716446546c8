# RC21: error 1242 for an excluded row

**Found by** a review of the project's own records.

**Symptom.** A scalar subquery inside another failed for an outer row that LIMIT, IN or EXISTS removes.

**Cause.** As in [SQL-17](sql-17.md), the domain had surplus values.

**Fix.** That fix. The record's other points (long string fragments, paced scans and slow HTTP replies) are not covered by it.

**Test.** `repeated-relations.test`.
