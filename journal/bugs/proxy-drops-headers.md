# Behind nginx, loads lost their headers

- **Found by** replaying a public report against Pinot (9881).
- **Symptom.** By default nginx removes headers with underscores or dots. A partial update then stored NULL, a deletion stored a row, and a two-phase load became visible.
- **Cause.** The coordinator never sees such a header, and it refused the spelling with hyphens, so a sender had no remedy of its own.
- **Fix.** `HeaderReader` treats hyphens, dots and underscores alike, also for `txn_id` and `txn_operation`, and refuses spellings that disagree.
- **Limit.** A header that the proxy has removed cannot be detected. Senders with fixed names need `underscores_in_headers on`.
- **Test.** `IgnoredInputTest.readsHeadersThatAreSpelledWithHyphens`.
