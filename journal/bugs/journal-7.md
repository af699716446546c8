# JOURNAL-7. A master with a hung disk prevents elections

Found by an independent tester (a model) of the journal. Two healthy voters stayed followers of a master that had stepped down.

- **Cause:** SOFAJRaft stores the next term before it stops its heartbeats.
- **Fix:** A member sends no heartbeat of a term once it has begun to store a later one.
- **Cost:** None.
- **Test:** `StalledMemberTest.leaderThatCannotStoreNextTermStopsItsHeartbeats`.

A master whose apply thread hung on a read did not step down at all.

- **Fix:** A member whose apply thread uses less than 10 ms of CPU in 10 s within one entry steps down, and is no candidate until the entry is applied. A pause of the whole process does not count, and the only voter stays the master.
- **Cost:** An allocation for each entry.
- **Test:** `StalledMemberTest.leaderWithBlockedApplyThreadStepsDownAndResumesAsFollower`.
- **Remains:** The master's event loop is not watched.
