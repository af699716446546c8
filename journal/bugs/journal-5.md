# JOURNAL-5. An unreachable follower deposes a healthy master

Found by an independent tester (a model) of the journal. The follower became the master, and the former master answered no query.

- **Cause:** SOFAJRaft dates a leader's lease from its slowest live follower, so the leader granted that follower's pre-vote.
- **Fix:** A leader grants no pre-vote. It still steps down when it loses its majority.
- **Cost:** None.
- **Test:** `MembershipTest.leaderGrantsNoPreVoteToUnreachableFollower`.
- **Remains:** A master that reaches the others, but whose own RPC port is unreachable, does not hand over.
