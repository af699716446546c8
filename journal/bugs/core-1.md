# CORE-1: a long dynamic_partition.prefix exhausted the heap of every master

Found by an independent tester (a model) of the core. One ALTER TABLE made each master build 4,097 names of a million characters.

**Cause.** The prefix had no limit, and maintenance held the missing partitions of all tables at once.

**Fix.** A prefix has at most 246 characters. Maintenance plans and executes one table at a time. A table that cannot be planned,
as with a journaled long prefix, raises an alert until ALTER TABLE corrects it.

**Cost.** Each table that needs a change takes its own journal round trip.

**Test.** `MasterResourceTest`.
