# JOURNAL-4. A journal on its own disk cannot restart

Found by an independent tester (a model) of the journal. Each restart after the first snapshot failed with "Invalid cross-device link".

- **Cause:** The label index was restored with hard links only.
- **Fix:** A file that cannot be linked is copied.
- **Cost:** In that layout, a start copies the label index.
- **Test:** `RocksDbStoreDamageTest`.
