# WRITES-37: header expressions compared numbers and dates as text

- **Found by** an independent tester (a model) of the clients and loads.
- **Symptom.** `delete:age>'950'` deleted 96 and kept 1000. `nullif(a,b)` took 1.0 and 1.00 for different.
- **Cause.** `FieldTyping` ignored `NULLIF`, fields inside `IFNULL`, and orderings of a placeholder and a constant. The field of an assigned column is a placeholder.
- **Fix.** It compares these by value. In the expression of a date column, it also orders placeholders as dates.
- **Cost.** A placeholder of digits is no longer ordered as text against a quoted number.
- **Test.** `FieldMappingTest.storesRows`.
- **Remains.** Beside an unquoted number, `greatest` rounds a field to a DOUBLE, and a comparison of a date field is NULL
  (`keepsDigitsInGreatestOfFieldAndNumber`, `comparesDateFieldWithNumber`). Row comparisons, and a BOOLEAN spelled `1.0` or with spaces, compare as text. No fix was tried for these.
