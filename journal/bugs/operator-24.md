# OPERATOR-24: the export of a long-stopped voter passed for current

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The recovery had no finding, retried labels doubled their rows, and a dropped user returned.
- **Cause.** The check compared only epochs, which one master never changes.
- **Fix.** `export --allow-stale` also fails if a replica has a later load. `--allow-outdated` overrides both checks, and a fence no longer counts as a later master.
- **Cost.** A follower that lacks only the last entry needs the override too. `LostJournalTest` now uses it in that case.
- **Test.** `LaggingSurvivorTest`, which was not run before the fix; the tester's script showed the bug.
- **Remains.** Later DDL without any later load leaves no trace on the nodes. Without a [later backup](operator-27.md) no fix is possible, as for [RA5](ra5.md). `refusesAVoterThatMissedOnlyDefinitions` is expected to fail.
