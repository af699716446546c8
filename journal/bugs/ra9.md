# RA9. After a forced recovery, labels of discarded entries look used

Found by a review of the project's own journal and manual. A retry could be deduplicated although its first attempt had been discarded.

- **Cause:** A snapshot's checkpoint of the label index is written after its image, and has the writes of the entries in between. They are hidden by their index, which a forced recovery uses again.
- **Fix:** From its capture until its checkpoint, a snapshot records the previous value of each written key in `history-undo`. Loading the snapshot restores them.
- **Cost:** One more read for each key that is written during a snapshot. Earlier releases ignore the new file.
- **Test:** `SnapshotLabelsTest`, with a command's outcome, which is stored like a label.
- **Remains:** A snapshot of an earlier release has no undo log.
