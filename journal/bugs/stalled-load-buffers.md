# An open load kept the buffers of its longest row without a reservation

- **Found by** an independent tester (a model).
- **Symptom.** Twenty loads each sent one row of 3 MB and then stalled. The coordinator held 175 MB of byte arrays and had reserved 120 KB. Release 0.3.0 held 115 MB and had reserved 135 MB.
- **Cause.** The input buffer and the row's text only grew, while a stalled load returns the reservation for the rows that it has written.
- **Fix.** Before each read, the input buffer shrinks to 64 KiB or to what its unread bytes need. Other buffers above that size are dropped after their row.
- **Cost.** Each row above 64 KiB allocates its buffers again.
- **Test.** `ReaderMemoryTest`.
