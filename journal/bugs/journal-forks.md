# Three defects after a forced recovery

Leads of an independent tester (a model) of the journal. Each test failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restarted observer of the only voter answered nothing until the master's log had passed its own old one. | SOFAJRaft starts the commit index at the end of the log if the quorum is 1, also on an observer. It applies nothing because of that. | `RaftNode.resetCommitIndex`, by reflection | `ForcedRecoveryTest.restartedObserverOfOnlyVoterAppliesLogShorterThanItsOwn` |
| An observer with discarded entries neither answered nor exited. | It rejects every probe below its truncated log, so the contradicting entries never arrived. | Requests name the first entry of the leader's term, which is compared with the snapshot. | `ForcedRecoveryTest.observerStopsIfDiscardedEntriesAreBehindItsTruncatedLog` |
| A rebooted voter asked the voters of a discarded, longer log. | Their indexes were compared. | Only logs of the latest forced recovery name voters. | `VoterPollTest` |

A fourth lead was only read. A member whose uncommitted entry has a later term than the identity entry counts as one of another journal.
Since [JOURNAL-10](journal-10.md) it exits and is refilled once the other voters have a master. Until then it does not vote for them.
Accepting it would also accept the disk of an earlier journal.
