# SQL-45: a date key in a DECIMAL with a scale became NULL

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** `WHERE year(k) = 2024` found no rows for 20240105 in a DECIMAL(38,9).
- **Cause.** The conversion parsed the text `20240105.000000000`, which is no date.
- **Fix.** A fraction of zeros is removed first, so a whole DECIMAL converts like an integer.
- **Cost.** This conversion evaluates a regular expression for each row.
- **Related.** `'2024-01-05 10:00:00,123'`, and a text with several spaces before the time, also became NULL. The engine has never parsed them,
  so they now fail with "Unsupported date format", like the other such forms.
- **Test.** `expressions.txt`, `conversions.test`.
