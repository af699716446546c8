# RC13: compaction takes the disk space that is left for loads (open)

**Found by** the developers.

**Symptom.** On a nearly full disk, loads get `DISK_FULL` for up to `stale_rowset_retention`, although the live rows fit.

**Cause.** The frozen node starts a merge if twice its inputs are available, whatever `min_free_bytes` says, and keeps the inputs for that
time.

**Fix.** None. The coordinator's only control is the compaction limit (P4). It can only rise, and the node merges below it whenever it
chooses. Holding it back on a full disk would replace `DISK_FULL`, which ends, with `TOO_MANY_VERSIONS`, which would not, and would keep
replaced rows from being freed. Refusing loads earlier only moves the same refusal.

**Cost.** None.

**Test.** `DiskKnownIssuesTest.acceptsLoadsWhileLiveRowsFitTheDisk`, which is expected to fail.
