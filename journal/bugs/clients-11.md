# CLIENTS-11: a delete event was stored as an insert

**Found by:** an independent tester (a model) of the clients and connectors.

**Symptom:** In a DUPLICATE or AGGREGATE table, an insert and its deletion left two rows, or twice the sum.

**Cause:** `ColumnMapping` looked for unread delete markers only in tables that have a marker column.

**Fix:** Such a row is rejected in every table, also if `columns` lists the marker as a placeholder.

**Cost:** A job that sends deletions to such a table now fails. A table with a column `__op` still stores them.

**Test:** `IgnoredInputTest.rejectsEverySpellingOfUnreadDeleteMarker` and `rejectsListedDeleteMarkerOfTableWithoutDeletions`.
