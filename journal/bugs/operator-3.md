# OPERATOR-3: a restarted survivor exported only its snapshot

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `export --allow-stale` succeeded with 1 of 2 tables and 0 of 21 labels.
- **Cause.** Without a master no entry after the snapshot is applied, and the export served the applied image.
- **Fix.** The command replays the disk's snapshot and whole log itself (`JournalCopy`), so the coordinator may also be stopped.
- **Cost.** It needs access to the data directory, and a running storage node.
- **Test.** `StaleExportTest`.
- **Remains.** A snapshot that the coordinator writes meanwhile can fail the command, which must then be repeated.
  No fix was tried: the command reads the files of another process, which does not retain them for it.
