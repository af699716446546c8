# RC9. SOFAJRaft can keep its write lock for ever

Found by a review of the project's own journal and manual. If `stepDown` throws in `handleVoteTimeout`, the voter hangs. That call stores nothing, so a disk error is no trigger; a failed allocation could be one.

- **Cause:** The method has no `finally`, and is private.
- **Fix:** `MemberWatchdog` stops a member whose lock is unavailable for 50 election timeouts. Time in which the process is paused, or stores its term, does not count.
- **Cost:** A thread, and a restart after 40 s.
- **Test:** `StalledMemberTest.memberWithLeakedLockStops`, which takes the lock itself.
