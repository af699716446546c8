# RA5, RB7 and RD2: a recovery lost work from after its backup without a finding

- **Found by** the project's own review of its manual.
- **Symptom.** Once a majority of the journals is lost, labels, names, columns, accounts and unpublished loads after the last export are lost too,
  and half-published upserts can change their order.
- **Cause.** The frozen nodes store only ids, versions and rows, and the check ignored some of those.
- **Fix.** Each trace is a finding: later partitions, staged loads (now also in unknown partitions), later versions (`LOST_LABELS`), gaps between
  versions (`LOST_COMMIT`, `REORDERED_LOADS`), finer DATETIME values and longer strings (`WIDENED_COLUMN`), later columns (`UNKNOWN_COLUMN`), and partitions
  that outlived their retention. A half-published load that is the only candidate for the only gap gets that version back.
- **Later columns.** No call lists a rowset's columns. `AddedColumnCheck` scans the next 32 unused ids as `DECIMAL(17, 17)`, and reads the stored type from
  the node's refusal. It misses a column of exactly that type, and one after 32 columns that no load wrote.
- **Cost.** Further scans of the partitions with later loads: one for each bounded string column, and one more than there are later columns.
- **Test.** `RecoveredStateTest`, `RecoveryTest` and `AdoptionRiskTest`. The long `LaterChangeRecoveryTest` covers the other rows of the table in
  docs/recovery.md, and has the remaining losses as expected failures.
- **No fix is possible for the rest.** Take two histories after one export that differ only in a label, a name, a password, a grant or a journaled
  pre-commit. They send the nodes the same requests, so a recovery gets the same input from both, and is wrong for one. The same holds for a staged load
  that was committed in one history and abandoned in the other, and for two unpublished loads in either order. Only another synchronous copy of the journal
  could tell them apart. That is what a voter is: five voters survive two lost disks, and `export --allow-stale` uses any single surviving one.
