# RA4: a commit succeeded after FORCE had removed part of its rows

Found by an independent tester (a model) of the system under stress, after the manual had admitted it. After `DROP PARTITION ...
FORCE`, a second phase got `VISIBLE` with half of its rows.

**Cause.** The second phase skipped purged partitions.

**Fix.** After a forced command, and at the start of a term, the master aborts each pre-commit that has lost a partition. Second
phases wait behind `CommitGate` until then. At level 1 the master also refuses a plain DROP, as replay does from level 2.

**Cost.** The sender must repeat the rows of the other partitions. A Flink job fails until it is restarted as docs/connectors.md
describes; those steps come from the connector's source, and were not run.

**Test.** `CatalogChangeRaceTest`. `TwoPhaseSchemaChangeTest` asserted the partial commit, and now asserts the abort. The
simulator accepts a purged partition as a cause of an abort.

**What remains.** A pre-commit whose partition an earlier release moved to the recycle bin at level 1 still commits into it.
