# A JSON array on one line was limited to 4 MiB

- **Found by** replaying a public report against StarRocks (767).
- **Symptom.** With `read_json_by_line:true`, an array of 100,000 small objects failed with `Line 1 exceeds maxRowBytes`.
- **Cause.** Each line was buffered whole, so that a malformed one could be filtered before any of its rows was loaded.
- **Fix.** A line above the row limit streams. Each of its rows still has that limit, and a syntax error in it fails the load.
- **Test.** `InputFormatTest.streamsJsonLineThatExceedsTheRowLimit`.
