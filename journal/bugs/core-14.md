# CORE-14: a master whose clock was ahead dropped dynamic partitions early

- **Found by** an independent tester (a model) of the core.
- **Symptom.** With a clock 30 days ahead, 12 s as the master moved all of a table's rows to the recycle bin.
- **Cause.** `CatalogMaintenance` used the master's own wall clock.
- **Fix.** Heartbeats carry each coordinator's time. Partitions are created and dropped by the latest time that a majority of the voters has reached.
- **Cost.** None measured.
- **Test.** `SkewedClockTest`.
- **Second fix.** `CREATE TABLE` still took its first partitions from the master's clock. A run confirmed that a load of today's rows
  right after it failed with "no partition". It now uses the majority's time too. In the first 1.5 s of a term it waits for that time, and
  then uses the master's clock if no majority has reported one.
- **Remains.** A single voter has no second clock, and a voter of an earlier release counts as agreeing with the master.
