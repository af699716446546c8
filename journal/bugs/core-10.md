# CORE-10: a command above 64 MiB blocked the journal

Found by an independent tester (a model) of the core. `CREATE TABLE ... LIKE` of 72 MB of list values entered the master's log,
and could not be replicated.

**Cause.** A call to the local master has no frame limit, and nothing bounded a record.

**Fix.** The master refuses a command whose record, with generated partitions and placements, exceeds 32 MiB.

**Cost.** Statements between 32 and 64 MiB are now refused.

**Test.** `MasterResourceTest.refusesCommandThatExceedsPeerFrame`.
