# OPERATOR-2. Ids are issued twice after a forced recovery

Found by an independent tester (a model) of the operator's tools. A new load published the rows of a forgotten one, and forgotten tables were deleted.

- **Cause:** The allocators continued from the outdated disk.
- **Fix:** The first master moves them to ranges that follow from its epoch, and never deletes what has a skipped id. [The design](../journal-identity.md) has the rule.
- **Cost:** That master waits up to a minute for a majority of the nodes. Forgotten replicas keep their space.
- **Test:** `ForcedRecoveryIdsTest`.
- **Remains:** Below level 3, an outdated disk of the same epoch still issues ids twice.
