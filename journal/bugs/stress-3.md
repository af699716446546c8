# STRESS-3: an INSERT SELECT copied one long string for each row of a batch

**Found by** an independent tester (a model) of overload and resource limits.

**Symptom.** Exploding a JSON array of 600 KB while keeping the document exited the coordinator.

**Cause.** The 2,048 rows of a batch shared one string. `Load.appendRows` sliced by row count only, so the conversion copied 1.2 GB before
anything was reserved.

**Fix.** It slices by bytes before the conversion, which also covers the replacement of NULLs and the routing.

**Cost.** None known.

**Test.** `HeapExhaustionTest.boundsMemoryOfConvertedValues`.
