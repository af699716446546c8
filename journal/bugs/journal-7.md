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

Nor did one whose event loop was blocked. A developer showed it with a full pipe as the master's log output: loads on another coordinator hung for the whole minute.

- **Fix:** The same rule applies to a probe task on the event loop. The watchdog logs only after it has ended the term. In the same run, loads now resume after 12 s.
- **Cost:** Ten tasks a second on that loop.
- **Test:** `StalledMemberTest.leaderWithBlockedEventLoopStepsDownAndResumesAsFollower`.
