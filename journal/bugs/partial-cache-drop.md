# A failed background check kept the key filters and keyed views

- **Found by** an independent tester (a model), by reading.
- **Cause.** After a difference, `EntryVerifier` reported that the result cache was dropped, but removed only the entries of single tables. Key filters and keyed views apply the same deltas,
  so after a defect in those they would have gone on answering wrongly.
- **Fix.** It drops all three, and also [checks the filters](../key-filters.md).
- **Test.** `KeyPrunerTest.dropsAllFiltersIfOneLacksAKey`, with deltas that lose their rows.
