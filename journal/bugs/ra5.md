# RA5, RB7, RB8 and RD2: what no recovery or adoption can know

- **Found by** the project's own review of its manual.
- **Symptom.** Once a majority of the journals is lost, labels, names, accounts and unpublished loads after the last export are lost too. An adoption accepts some wrong manifests.
- **Cause.** The frozen nodes store ids, versions and rows. They hold no label, name, account or bound, so nothing can restore or confirm those.
- **Fix.** Each trace on the nodes is a finding: later partitions, staged loads, later versions (`LOST_LABELS`), finer DATETIME values and partitions that outlived their retention.
- **Test.** `RecoveredStateTest` and `AdoptionRiskTest`.
- **Remains.** The losses themselves. For RB8, a scan of every row could confirm partition bounds; it was not tried, and would lengthen the outage of a cut-over.
