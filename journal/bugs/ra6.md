# RA6. A voter's loss of state can go undetected

Found by a review of the project's own journal and manual. After a reboot with an old disk on the only voter, or on a majority, queries missed acknowledged loads.

- **Cause:** Only coordinators were asked what they had seen.
- **Fix:** A member that starts without a watermark is *unconfirmed*, and so is a leader that it elects. Such a leader gives no read index and begins no epoch until `LostEntryCheck` has asked the nodes. If one has an epoch, a version or a loaded tablet that the journal lacks, it waits for `force-recovery`. Replicas that are quarantined or recorded as diverged, and nodes behind an earlier fence, do not count. [JOURNAL-12](journal-12.md), [JOURNAL-13](journal-13.md) and [JOURNAL-14](journal-14.md) were gaps in this fix.
- **Cost:** The first master after a reboot lists every node's replicas, and waits up to a minute for a majority of the nodes. `RaftReply` has a new field.
- **Test:** `OutdatedJournalTest`, `ConfirmationTest`. `VoterPollTest` covers the merging of the poll's two rounds.
- **Remains:** Below level 3 only epochs are compared. A loss that left no trace on a node that answers, such as a grant, cannot be detected. Neither can a voter that is reverted with its memory before it answers: it has no event on which to ask, so every read barrier would have to ask the nodes. Their reports then stop the loads into the affected partitions. `OutdatedJournalTest.waitsForOperatorIfWatermarkIsRevertedToo` is expected to fail.
