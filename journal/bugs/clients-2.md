# CLIENTS-2: an open JSON load ignored added and renamed columns

**Found by:** an independent tester (a model) of the clients and connectors.

**Symptom:** Flink's CDC sink alters the table and writes the new key into its open load. The load got `Success`, and the column
was NULL.

**Cause:** The load mapped keys to columns once, and ignored all other keys.

**Fix:** `ColumnChanges` resolves each new key behind a read barrier. A renamed column is mapped by id under both names. An added
column extends the load, and the buffered rows get its default. Three cases fail with the retryable `CONFLICT`: the load has
already written a chunk without the added column (W1 fixes a rowset's columns); a key that it has ignored becomes a column; a
mapped name passes to another column.

**Cost:** If the body is incomplete when the load starts: one read barrier at its end, and at most one for each distinct unknown
key. A Flink job restarts from its checkpoint if it adds a column during a load above about 1 MiB.

**Test:** `OpenLoadSchemaChangeTest`, and `FlinkConnectorTest.storesValuesOfColumnsThatCdcSinkAddsAndRenames` with the real
connector.

**Replays:** Flink replays rows with the old key after a RENAME. From level 3, replay stores former names, and new loads read them
(`OpenLoadSchemaChangeTest.laterLoadReadsFormerNameUnlessRowHasCurrentOne`). That restart was not run with the real connector.

**Remaining:** Renames below level 3, and a recovery from a [manifest below version 3](operator-29.md).
