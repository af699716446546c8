# CACHE-7, RB10: cached top rows missed an update from -0 to 0

**Found by** an independent tester (a model) of the caches.

**Symptom.** A cached `ORDER BY ... LIMIT` kept returning -0, so `atan2` above it had the wrong sign.

**Cause.** -0 and 0 are one key, so the removed and the added row cancelled. The same held for `MIN`, `MAX`, `MIN_BY`, `MAX_BY` and group
keys.

**Fix.** Top rows and extrema have one more key for each floating-point value, which tells -0 from 0. The background check compares it like
any key. An update or deletion that involves a group key of -0 rebuilds the entry.

**Cost.** One boolean for each such column, and those rebuilds.

**Test.** `CachedAnswerTest.followsUpdatesOfTheSignOfZero`.

**Remaining.** A group that had both -0 and 0 when its entry was built can keep showing 0 after only -0 remains. The two are equal in SQL,
and a scan of such a mixed group returns either.
