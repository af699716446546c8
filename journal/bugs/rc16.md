# RC16. A new or emptied coordinator may never catch up

Found by a review of the project's own journal and manual. Every interruption restarted the copy of a snapshot, and so did a copy that outlasted `catch_up_log_bytes`.

- **Cause:** SOFAJRaft deletes a failed copy, after it has retried each remaining file for 2 s. Its filter for unchanged files trusts a table that can list incomplete files, and links no file in a subdirectory.
- **Fix:** Snapshots list their files' checksums. `ResumableSnapshotStorage` ends a failed copy at once, keeps its files, and checksums them before the next. Files that match, also in the member's own snapshot, are not copied again.
- **Cost:** Each attempt reads the files that it has kept.
- **Test:** `SnapshotCopyTest`. No large snapshot was copied.
- **Remains:** Another master has other files, so a failover restarts the copy. Labels still need disk space for ever, also after `CLEAN LABEL`.
