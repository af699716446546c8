# WRITES-32: the fixes for WRITES-24, WRITES-27 and WRITES-28 refused valid loads

- **Found by** an independent tester (a model) of those fixes. A developer found the third case.
- **Symptom.** Three kinds of rows were rejected: `__op=1` under `case when __op=2 then 1 end`, a blank CSV line under `x, k=x`, and
  the row `1,0` after the header `0,1`.
- **Cause.** Any NULL condition counted as a failed conversion, a renamed CSV field became a text field, and numbers counted as names.
- **Fix.** A NULL condition rejects only a marker that is a word. Only JSON fields take the target of their columns. A header needs a letter.
- **Cost.** None.
- **Test.** `FieldMappingTest.storesRows`.
