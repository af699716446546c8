# CLIENTS-6: a decimal above 38 digits was stored with the precision of a DOUBLE

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A parameter or an UPDATE literal of 123456.123456789012345678, padded with zeros, was stored as 123456.123456789.
- **Cause.** The planner made every such constant a DOUBLE.
- **Fix.** It first drops trailing zeros. A longer value that `VALUES` or `SET` assigns directly reaches its column as exact text.
- **Cost.** A padded literal in a query is now a DECIMAL.
- **Test.** `JdbcDriverTest.storesDecimalOfMoreThan38DigitsExactly`.
- **Remains.** More than 38 significant digits inside an expression or a SELECT list, and a literal of over 80 characters outside `VALUES`, are a
  DOUBLE. So is a literal with an exponent, as in MySQL.
