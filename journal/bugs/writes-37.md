# WRITES-37: header expressions compared numbers and dates as text

- **Found by** an independent tester (a model) of the clients and loads.
- **Symptom.** `delete:age>'950'` deleted 96 and kept 1000. `nullif(a,b)` took 1.0 and 1.00 for different.
- **Cause.** `FieldTyping` ignored `NULLIF`, fields inside `IFNULL`, and orderings of a placeholder and a constant. The field of an assigned column is a placeholder.
- **Fix.** It compares these by value. In the expression of a date column, it also orders placeholders as dates.
- **Cost.** A placeholder of digits is no longer ordered as text against a quoted number.
- **Test.** `FieldMappingTest.storesRows`.
- **Second fix.** With [WRITES-38](writes-38.md), `greatest` of a field and a number is exact, a date field is compared with a number as a date, and
  rows are compared by value. Ordering a date field against a number that is no date is an error.
