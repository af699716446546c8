# JOURNAL-1. A voter that missed a replacement does not elect the new voter

Found by an independent tester (a model) of the journal. Two of three voters ran with intact disks and had no master.

- **Cause:** SOFAJRaft refuses the pre-vote of a candidate that its configuration lacks, and the lagging voter cannot win.
- **Fix:** A member without a live leader grants such a pre-vote if the candidate's log is ahead of its own. The vote itself is unchanged: the library checks no membership there, and the log floor still applies.
- **Cost:** None.
- **Test:** `MembershipTest.voterThatMissedReplacementElectsNewVoter`.
