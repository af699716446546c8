# JOURNAL-5. An unreachable follower deposes a healthy master

Found by an independent tester (a model) of the journal. The follower became the master, and the former master answered no query.

- **Cause:** SOFAJRaft dates a leader's lease from its slowest live follower, so the leader granted that follower's pre-vote.
- **Fix:** A leader grants no pre-vote. It still steps down when it loses its majority.
- **Cost:** None.
- **Test:** `MembershipTest.leaderGrantsNoPreVoteToUnreachableFollower`.

A master that reached the others, but whose own RPC port was unreachable, stayed the master.

- **Fix:** Each voter pings its leader once a second, and reports five failures in a row in its replies. The leader transfers leadership once a majority reports that, at most every 30 s.
- **Cost:** The pings, and a field in `RaftReply`.
- **Test:** `StalledMemberTest.leaderWithUnreachablePortTransfersLeadership`.
