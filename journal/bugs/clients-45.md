# CLIENTS-45: a file without a nullable UNIQUE key became one row

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** Three rows got `Success` and left one row with a NULL key: after a header row without `id`, with the path `$.id` for the key `ID`,
  and with JSON rows that call the key `shipment_id`.
- **Cause.** Only `columns` was checked for an omitted key. An absent field took its default, NULL.
- **Fix.** If a row lacks the whole key, a CSV load of several rows fails, and so does a JSON row with a key that differs from the path only in letter case.
- **Cost.** Such a CSV load needs `id=NULL` in `columns`.
- **Still open.** A JSON key under an unrelated name. Senders omit NULL fields and add their own, so a valid batch of NULL keys can have the same body.
  A row that lacks only a part of the key is not checked either.
- **Test.** `MissingKeyTest`; `refusesRowsWithKeyUnderUnrelatedName` is expected to fail.
