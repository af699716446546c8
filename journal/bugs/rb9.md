# RB9. A coordinator whose metadata has diverged keeps serving

Found by a review of the project's own journal and manual. No trigger is known.

- **Cause:** A differing digest only raised an alert, because the master may be the one that is wrong.
- **Fix:** Each coordinator, the master too, compares its digest with those in the cluster status. If a majority of the voters agree on another at the same index, it exits. Its next start sets its journal aside, and recovers like a voter with an empty disk.
- **Cost:** One restart and copy of the journal.
- **Test:** `MetadataDigestTest.stopsTheCoordinatorThatDiffersFromAMajority`.
- **Remains:** It serves until the next digest, 30 s later while the journal grows. Without a majority, or between releases with different feature levels, there is only the alert. The digest still omits labels from before level 2, and outcomes, for [the same reasons](../metadata-digest.md).
  No fix was tried for the delay: a digest hashes the whole image, so it is taken once in 30 s and not for each entry.
