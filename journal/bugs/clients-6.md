# CLIENTS-6: a decimal above 38 digits was stored with the precision of a DOUBLE

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A parameter or an UPDATE literal of 123456.123456789012345678, padded with zeros, was stored as 123456.123456789.
- **Cause.** The planner made every such constant a DOUBLE.
- **Fix.** It first drops trailing zeros. A longer value that `VALUES` or `SET` assigns directly reaches its column as exact text.
- **Cost.** A padded literal in a query is now a DECIMAL.
- **Second fix.** `LongDecimals` rounds such an item of the select list of an INSERT to its DECIMAL column.
- **Test.** `JdbcDriverTest.storesDecimalOfMoreThan38DigitsExactly`, and `quotients.test`, which replaces a test that was expected to fail.
- **Third fix.** The frozen engine has no exact type for more than 38 digits, and rounding the literal to 38 would leave a type in which its sums
  overflow. So in an expression it is now an error that names the remedy. A `CAST` reads it as text, and beside a DOUBLE it is a DOUBLE.
- **Remains.** It is still a DOUBLE in a view that an earlier release stored, with an exponent (as in MySQL), and from 1,000 characters.
