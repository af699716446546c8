# CORE-6. A disk of an earlier journal overwrites the current one

Found by an independent tester (a model) of the core. One voter returned with its disk from before a recovery, won the election, and acknowledged loads were lost.

- **Cause:** Members compared only terms and indexes.
- **Fix:** A journal has an identity, and members of different journals refuse each other. [The design](../journal-identity.md) has the rules.
- **Cost:** A descriptor in each Raft message. After a reboot, a voter with a foreign disk counts as silent.
- **Test:** `JournalIdentityTest`.
- **Remains:** It needs level 3. If the current journal began below that level, a foreign disk without an identity passes if its log ends before the identity entry. Its terms and indexes equal those of a member that was down during the raise, and released members send nothing else. Only the [metadata digest](rb9.md) can then find it. `observerWithForeignDiskWithoutIdentityIsRefilled` is expected to fail. An old disk of the only voter is [RA6](ra6.md).
