# WRITES-35: an empty date or number was not NULL in `delete` and `columns`

- **Found by** an independent tester (a model) of the clients and loads.
- **Symptom.** `delete:deleted_at IS NOT NULL` deleted the rows whose field was empty. `ifnull(weight,0)` stored NULL.
- **Cause.** Expressions read the field's text, and only the later conversion made it NULL.
- **Fix.** `FieldTyping` makes it NULL in `IS NULL`, `COALESCE` and comparisons, except those with `''`.
- **Cost.** Such a comparison, `greatest` included, now gives NULL, as for `\N`. The field of a placeholder, an assigned column or a JSON column stays text.
- **Test.** `FieldMappingTest.storesRows`.
