# RA10: replicas became corrupt without a fault

- **Found by** a review of the project's records: 7 of 540,000 replicas in one run.
- **Cause.** Probably a race in the node's space reclamation, which was [fixed](../node-data-loss.md) before the release. The link is inferred.
- **Check.** `random-faults` on `customer` scans and compares all 540,000 replicas at its end, and [found no difference](../verification-of-corrections.md).
- **Remains.** That run corrupts disks on purpose, and repair precedes the comparison, so it cannot show that no replica became corrupt by itself.
  With nothing to reproduce, there is no test.
