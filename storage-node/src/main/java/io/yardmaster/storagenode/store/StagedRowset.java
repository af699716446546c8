package io.yardmaster.storagenode.store;

import io.yardmaster.storagenode.rowset.RowsetPart;
import java.util.List;

/**
 * A rowset that is durable and has no version yet.
 *
 * @param sequenceCount the number of write items that built it (W1)
 */
public record StagedRowset(long txnId, int sequenceCount, List<RowsetPart> parts) {
  public StagedRowset {
    parts = List.copyOf(parts);
  }
}
