# RC13: compaction takes the disk space that is left for loads (open)

**Found by** the developers.

**Symptom.** On a nearly full disk, loads get `DISK_FULL` for up to `stale_rowset_retention`, although the live rows fit.

**Cause.** The frozen node starts a merge if twice its inputs are available, whatever `min_free_bytes` says, and keeps the inputs for that
time.

**Fix.** None is possible in a coordinator. Its only control is the compaction limit (P4), which can only rise.

- The strictest policy was tried: a build that never raises a limit. The fifth of five loads of 14 MB still got `DISK_FULL` with 120 MiB above
  `min_free_bytes`, because the node rewrites the runs of a large rowset whatever the limit is (`Compactor.selectFragmentedRowset`).
- Allowing only merges that leave `min_free_bytes` does not help either. On an unchanged build, four such loads and their merged copy left
  256.6 MiB, and the fifth was refused. No request frees stale rowsets (P5).
- Withholding limits for good would also replace `DISK_FULL`, which ends, with `TOO_MANY_VERSIONS`, which would not.

protocol/ERRATA.md lists the defect.

**Cost.** None.

**Test.** `DiskKnownIssuesTest.acceptsLoadsWhileLiveRowsFitTheDisk`, which is expected to fail.
