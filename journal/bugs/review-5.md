# REVIEW-5: three decoders of load bodies allocated without a bound

**Found by** an independent tester (a model) of the source code.

**Symptom.** Each of these exited the coordinator: JSON with many long keys, quoted CSV lines of 4 million separators, and a gzip header
with an endless file name.

**Cause.** Jackson kept every key in a static table. `QuotedRecordParser` kept every field. Commons Compress buffers a file name and a
comment of any length.

**Fix.** The JSON parsers of loads, of JSON columns and of `/api/query` keep no table of keys. Excess CSV fields are only counted.
`GzipDecoder` limits each member's header to 72 KiB.

**Cost.** Without that table Jackson parses characters instead of bytes, so JSON bodies are decoded first. The time for that was not
measured.

**Test.** `InputFormatTest.limitsTheHeaderOfEachGzipMember`, and `HeapExhaustionTest.boundsMemoryOfGzipHeader`, `boundsMemoryOfJsonKeys` and
`boundsMemoryOfQuotedFields`.
The last two were not seen failing; the tester's scripts for them failed before the fix, and pass now.
