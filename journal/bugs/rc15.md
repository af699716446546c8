# RC15: on 1,000 nodes, dashboards were refused and queries hung

- **Found by** a review of the project's [records of release 0.1.0](../target-profile.md). All dashboards were refused after five and a half minutes, and
  50 queries hung for 120 s after the master was killed.
- **Cause.** The result cache was rebuilt for the refusals. The cause of the hanging queries is unknown; see [RB1](rb1.md).
- **Check.** On [300 nodes under faults](../verification-of-corrections.md), which include killed masters, every query was answered.
- **Remains.** No later commit has run on 1,000 nodes, which need more than one machine. There is no test.
