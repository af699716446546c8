# RC16. A new or emptied coordinator may never catch up

Found by a review of the project's own journal and manual. Every interruption restarted the copy of a snapshot, and so did a copy that outlasted `catch_up_log_bytes`.

- **Cause:** SOFAJRaft deletes a failed copy, after it has retried each remaining file for 2 s. Its filter for unchanged files trusts a table that can list incomplete files, and links no file in a subdirectory.
- **Fix:** Snapshots list their files' checksums. `ResumableSnapshotStorage` ends a failed copy at once, keeps its files, and checksums them before the next. Files that match, also in the member's own snapshot, are not copied again.
- **Cost:** Each attempt reads the files that it has kept.
- **Test:** `SnapshotCopyTest`. No large snapshot was copied.
- **Remains:** Another master has other files, so a failover restarts the copy.

## Released labels kept their disk space

`CLEAN LABEL` stores a rule and visits no label, so nothing was ever deleted.

- **Fix (level 4):** `ReleasedLabelPurger` scans the database's labels in pages of 100, journals `PurgeLabels` for the released ones, and at last removes the rule.
  A failover starts the scan again.
- **Why journaled:** each member could delete by itself, but replay reads a released label to refuse a repeated attempt, so members would diverge. The purge waits
  30 minutes for the same reason. An attempt that a paused coordinator forwards later than that, after a `FORCE`, would be stored again.
- **A wrong first plan:** deleting the transaction's record too. Its outcome must stay final while its id block is open, and a block lasts as long as its process.
  So the record keeps its state and loses its partitions and label, like an imported one.
- **Measured** on a shared machine: a million labels in 100,000 transactions went from 70.8 MB to 1.4 MB, with no forced compaction. A label costs 28 µs of CPU to
  find and 45 µs to replay. A page of 500 would delay commits by 22 ms, so a page has 100.
- **Test:** `ReleasedLabelPurgeTest`.
- **Remains:** that remainder of each transaction; a label that was released by name; the labels of a purged database.
