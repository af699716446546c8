# SQL-36: the Unix time of a text with an offset depends on the session's zone

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** In Europe/Dublin, `unix_timestamp('2024-10-27T01:30:00Z')` is an hour too low, because that local hour is repeated.
  With a zone argument other than the session's, `unix_timestamp` and `convert_tz` shift such a text twice.
- **Cause.** `TemporalCasts` converts the text to the session's local time before the function applies its own zone.
- **Remains.** No fix was tried: the offset would have to bypass that cast, on which the strict checks of loads rely.
  With `time_zone = 'UTC'`, and UTC or no source zone in the call, the result is right.
- **Test.** `AnswerKnownIssuesTest.computesUnixTimeFromOffset` is expected to fail.
