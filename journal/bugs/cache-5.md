# CACHE-5: the cache sent one scan for each key that contains NULL

**Found by** an independent tester (a model) of the caches.

**Symptom.** After one upsert of 25,000 such keys under a cached panel, all three nodes of 128 MiB exited. Larger nodes took 45 s for the
panel.

**Cause.** `KeySeekPlan` compared the number of seeks with the size of the tablet only for keys without NULL. Nothing bounded the plan of a
very large tablet either, and a node holds a plan outside its memory limits.

**Fix.** All seeks count. The scans of one read have at most 32,768 column definitions and expression nodes. Above that, the seeks use a
shorter key prefix, and at last one pass.

**Cost.** A write of more than a few thousand scattered composite keys makes the nodes read more rows.

**Test.** `KeySeekPlanTest.boundsTheScansOfManyKeys` and `HeapExhaustionTest.boundsScansForKeysWithNull`.
