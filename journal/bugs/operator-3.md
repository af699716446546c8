# OPERATOR-3: a restarted survivor exported only its snapshot

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `export --allow-stale` succeeded with 1 of 2 tables and 0 of 21 labels.
- **Cause.** Without a master no entry after the snapshot is applied, and the export served the applied image.
- **Fix.** The command replays the disk's snapshot and whole log itself (`JournalCopy`), so the coordinator may also be stopped.
- **Cost.** It needs access to the data directory, and a running storage node.
- **Test.** `StaleExportTest`.
- **Second fix.** A snapshot that the coordinator wrote meanwhile failed the command: 5 of 12 times with a snapshot every 100 entries. The replay now restarts, up to
  10 times, if the files have changed or the snapshot was replaced while it was loaded: `StoredJournalTest`.
