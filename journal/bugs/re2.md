# RE2: a node obeys the old master until it has seen the new epoch

- **Found by** a review of the project's own records. No loss or wrong answer was shown.
- **Cause.** Only a heartbeat raises a node's epoch (O1). A new master sends the first ones within a second.
- **No fix is possible.** The frozen node has no lease: it obeys its stored epoch for as long as the new master cannot reach it. Sending all
  heartbeats at once would shorten the interval but not remove it, and waiting for every node would let one dead node prevent a failover.
- **Why it changes nothing.** A master derives its commands only from committed records (S2), so a late one is a duplicate of what the new master
  sends. The new master sends a node no command before its first heartbeat. A write only stages a rowset, and only a commit gives it an effect.
- **Test.** The simulator's `SafetyChecker` checks every command, also of deposed masters, against the committed journal.
