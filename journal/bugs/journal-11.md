# JOURNAL-11. The first voter of a grown cluster does not repair a damaged snapshot

Found by an independent tester (a model) of the journal. It advised `force-recovery` beside a healthy master. With an empty disk it advised `bootstrap`.

- **Cause:** Its `peers` and its initial voters named only itself, so it asked nobody else.
- **Fix:** Until Raft starts, `RaftRequestRouter` records the leaders and candidates that call. A waiting member that knows no other voter polls them too.
- **Cost:** None.
- **Test:** `VoterStateLossTest.firstVoterOfGrownClusterRecoversWithItsOriginalPeers`.
- **Remains:** While no other voter reaches it, it cannot know of them, and gives the same advice.
  The long `unreachedFirstVoterOfGrownClusterFindsLeader` shows it.
