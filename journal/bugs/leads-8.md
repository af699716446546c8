# LEADS-8: a truncated LZ4 body got `Success`

**Found by:** an independent tester (a model) of the earlier testers' leads.

**Symptom:** A body that ended right after the size of a later frame's stored block loaded its earlier rows.

**Cause:** The decoder took the end of its input for the end of the data.

**Fix:** In `ConcatenatedLz4InputStream`, the end of the input within a frame is an error.

**Cost:** None.

**Test:** `InputFormatTest.rejectsEveryTruncationOfLaterLz4Frame`.
