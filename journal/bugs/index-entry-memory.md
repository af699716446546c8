# Index entries were outside the memory budgets

Listed by the builder of the [secondary indexes](../secondary-indexes.md), and fixed by an independent tester (a model) before any release. No run exhausted a heap.
A load of 20,000 rows of two BIGINT columns reserved the same with an index as without, although its entries are larger than its rows.

**Fix.**

| Holder | Budget | If it is full |
|---|---|---|
| A load, a forwarded load, or a second phase | `loads`, with the rows. `IndexWrites.estimateBytes` bounds the entries by the columns' widths. | As for its rows |
| A step of a build | `loads` | The step is repeated later. |
| A query | That of queries, four times the encoded entries, until it ends | It scans. |

A load reserves in advance. Reserving when the entries are derived would be exact, but could then only skip the index, and the rebuild would add work just when memory is short.
With a string in the key, the bound assumes that the key is the whole row.

**Tests.** `IndexedLoadTest.loadReservesMemoryForItsEntries` and `IndexPlannerTest`. The reservations of forwarded loads and of builds have none.
