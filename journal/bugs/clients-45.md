# CLIENTS-45: a file without a nullable UNIQUE key became one row

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** Three rows got `Success` and left one row with a NULL key: after a header row without `id`, with the path `$.id` for the key `ID`,
  and with JSON rows that call the key `shipment_id`.
- **Cause.** Only `columns` was checked for an omitted key. An absent field took its default, NULL.
- **Fix.** If a row lacks the whole key, a CSV load of several rows fails, and so does a JSON row with a key that differs from the path only in letter case.
- **Cost.** Such a CSV load needs `id=NULL` in `columns`.
- **Second fix.** A JSON key under an unrelated name was left open, because senders omit NULL fields and add their own. `MissingKeyCheck` now fails a load in which
  several rows have an unknown key, if those rows lack the whole key or no row of the load has one of its columns.
- **Cost.** A sender that does both, and whose batch really has only NULL keys, must send them as `null`.
- **Test.** `MissingKeyTest`. Its case of two keyless rows with an unknown key was accepted before, and is refused now.
