# A key list for each tablet exceeded a frame, and the heap of the nodes

- **Found by** an independent tester (a model), in two forms.
  - `k IN (3,000 values) AND s IN (7,000 strings)` on 30 partitions of 16 buckets, and a `LEFT JOIN` of 7,000 rows on those two columns. Once the key filters existed, 15 of 15 runs failed
    with `REQUEST_TOO_LARGE` at 25 to 49 MB. With only the first list, all passed.
  - Twelve concurrent queries with `k IN (5,000 values)` and eight conditions like `s NOT REGEXP 'x.{900}'`, on 768 buckets. **All three nodes stopped answering, and exited with `OutOfMemoryError`** (heaps of 768 MiB). With `k + 0 IN`, each took 0.1 s.
- **Cause.** `TabletKeyLists` gives each distinct list its own scan, and each scan repeats the columns and all other conjuncts. Only the keys of the divided list were bounded,
  and `PlanCost` had counted the conjuncts once. A node keeps the compiled patterns of all scans until the fragment ends, and charges them to no limit.
- **Fix.** A fragment whose scans would add more than 512 KiB to its request or 4 MiB to the node's memory gets the undivided list, on the tablets that remain.
  A filter above the union would be smaller still, but a node cannot seek with it. A limit on the request alone came first, and left the second form.
- **Test.** `KeyPrunerTest.doesNotRepeat*ForEachTablet`.
