# CLIENTS-23: a row with a delete marker was stored as an upsert

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With `merge_type:MERGE`, with `__op` beside `__DORIS_DELETE_SIGN__`, below nested `jsonpaths`, as `delete` without strict mode, or when
  only `where` named the marker.
- **Cause.** The check for an unread marker was off once the load supplied any marker, and covered only top-level keys.
- **Fix.** A row that a marker calls deleted is rejected unless it ends up deleted, `where` removes it, or an expression of `columns` or `delete`
  reads that marker.
- **Cost.** None.
- **Test.** `FieldMappingTest`; the cases of strict mode and `where` were written with the fix.
- **Outside `json_root`.** A marker in an enclosing object was skipped too. It now applies to all rows within that object. One that follows
  an array of more than a batch fails the whole load, because those rows can no longer be filtered. `EnclosingDeleteMarkerTest` shows it.
- **By design.** A marker in an object that neither encloses the row nor is entered by a path describes that object, not the row.
