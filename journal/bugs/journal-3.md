# JOURNAL-3. A snapshot certifies a damaged label file

Found by an independent tester (a model) of the journal. The master copied the file to another voter, and both exited after every restart.

- **Cause:** The snapshot's checksum was computed from bytes that were already damaged.
- **Fix:** RocksDB's own checksums are verified before a file is certified, sent or installed, and at the start after a fatal error.
- **Cost:** Those files are read twice.
- **Test:** `DeferredVerificationTest`. `RocksDbStoreDamageTest` checks that each flipped bit that fails a read is found; it showed that RocksDB skips the filter's partitions unless the reader has the filter policy.
