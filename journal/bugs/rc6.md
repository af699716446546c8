# RC6: a pre-commit with one surviving copy kept a dead node's replica in place

- **Found by** a review of the project's own records.
- **Symptom.** The replica was not replaced until the second phase, so a second failure stopped the tablet's loads.
- **Cause.** Replay removes a voter only if a majority of the others holds every unfinished transaction, and the new replica could not get this one.
- **Fix.** Repair restages the rowset from its backup ([RA2](ra2.md)) before it promotes the new replica.
- **Cost** and **what remains** are those of RA2.
- **Test.** `RepairUnderLoadTest.precommitOnOneSurvivingVoterDelaysNeitherReplacementNorLoads`, which asserted the delay before.
