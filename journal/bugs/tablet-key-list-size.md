# A query with two long lists exceeded the size of a frame

- **Found by** an independent tester (a model), with `k IN (3,000 values) AND s IN (7,000 strings)` on 30 partitions of 16 buckets, and with a `LEFT JOIN` of 7,000 rows on those two columns.
  The first runs passed. Once the key filters existed, 15 of 15 runs failed with `REQUEST_TOO_LARGE` at 25 to 49 MB. Without the second list, all passed.
- **Cause.** `TabletKeyLists` gives each distinct list its own scan, and each scan repeats the columns and all other conjuncts. Only the keys of the divided list were bounded.
- **Fix.** A fragment whose scans would add more than 512 KiB gets the undivided list, on the tablets that remain. A filter above the union would be smaller still, but a node cannot seek with it.
- **Test.** `KeyPrunerTest.doesNotRepeatALongPredicateForEachTablet`, whose requests had 13 and 20 MB before.
