# SQL-36: the Unix time of a text with an offset depended on the session's zone

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** In Europe/Dublin, `unix_timestamp('2024-10-27T01:30:00Z')` is an hour too low, because that local hour is repeated.
  With a zone argument other than the session's, `unix_timestamp` and `convert_tz` shift such a text twice.
- **Cause.** `TemporalCasts` converts the text to the session's local time before the function applies its own zone.
- **Fix.** These functions convert such a text to UTC, and use UTC as the source zone of that row. An unknown zone still gives NULL.
- **Cost.** One more regular expression for each row of a text argument.
- **Test.** `conversions.test`.
