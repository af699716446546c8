# CACHE-2: the background check scanned the entry's own pruned buckets

**Found by** an independent tester (a model) of the caches.

**Symptom.** After the trigger of [CACHE-1](cache-1.md), the check reported a difference for a correct entry and dropped the cache.
It would have accepted the wrong entry.

**Cause.** `EntryVerifier` took the buckets to scan from the entry that it checked.

**Fix.** It scans all buckets of the partition, so it also checks that the view excludes the pruned ones.

**Cost.** An entry with pruned buckets takes more of the unchanged row rate of the check, so fewer entries are checked in a given time.

**Test.** `RangePrunerTest.verifierAcceptsEntriesBuiltUnderAnImpliedEquality` raised the alert before the two fixes. Either one makes it pass.
