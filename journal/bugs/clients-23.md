# CLIENTS-23: a row with a delete marker was stored as an upsert

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With `merge_type:MERGE`, with `__op` beside `__DORIS_DELETE_SIGN__`, below nested `jsonpaths`, as `delete` without strict mode, or when
  only `where` named the marker.
- **Cause.** The check for an unread marker was off once the load supplied any marker, and covered only top-level keys.
- **Fix.** A row that a marker calls deleted is rejected unless it ends up deleted, `where` removes it, or an expression of `columns` or `delete`
  reads that marker.
- **Cost.** None.
- **Test.** `FieldMappingTest`; the cases of strict mode and `where` were written with the fix.
- **Remains.** A marker outside `json_root`, or in an object that no path enters, is not seen.
