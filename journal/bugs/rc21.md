# RC21: error 1242 for an excluded row

**Found by** a review of the project's own records.

**Symptom.** A scalar subquery inside another failed for an outer row that LIMIT, IN or EXISTS removes.

**Cause.** As in [SQL-17](sql-17.md), the domain had surplus values.

**Fix.** That fix. An HTTP reply is no longer cut off by `http_idle_timeout` while the client keeps reading it. The record's other two points
are limits of the frozen node that docs/limits.md states: a fragment's memory, and a `stale_rowset_retention` below its default.

**Cost.** A client that stops reading a reply is disconnected after up to three times `http_idle_timeout`.

**Test.** `repeated-relations.test` and `HttpServerTest.appliesIdleTimeoutOnlyToAReplyWithoutProgress`.
