# REVIEW-2: an empty LZ4 block ended the load early

**Found by:** an independent tester (a model) of the source code.

**Symptom:** The load got `Success` without the rows after that block. 50,000 empty frames caused a `StackOverflowError`.

**Cause:** The decoder of Commons Compress returns -1 for an empty block, and recurses for each empty frame.

**Fix:** `ConcatenatedLz4InputStream` decodes one frame at a time, and ends only at the end of the body. It removes empty uncompressed
blocks, which the decoder takes for the end mark.

**Cost:** None known.

**Test:** `InputFormatTest.readsLz4RowsAfterEmptyBlock`, `readsLz4RowsAfterEmptyUncompressedBlock` and `skipsEmptyAndSkippableLz4Frames`.
