# WRITES-38: a load compared computed text as a number

- **Found by** an independent tester (a model) of the fixes of WRITES-35 and WRITES-37.
- **Symptom.** `delete:date_format(day,'%Y%m%d')>='202406'` deleted January. `nullif(note,'false')` stored NULL for the text `0`.
  `greatest(created,updated)` was NULL for an empty `updated`, which as a sequence value discarded the newer row.
  `least(greatest(x,'2000-01-01'),'2030-01-01')` and deeply nested `NULLIF`s were refused.
- **Cause.** `FieldTyping` rewrote the syntax tree, and guessed from the columns inside an operand whether it was a field.
- **Fix.** A field has a SQL type, `FieldType`, and the planner's `FieldCoercions` convert it ([the design](../load-values.md#the-type-of-a-field-in-an-expression)).
- **Cost.** Two computed texts, as in `replace(a,',','')<replace(b,',','')`, are ordered as text, as in a query.
- **Test.** `FieldMappingTest.storesRows`, `bindsDeeplyNestedNullIf`.
