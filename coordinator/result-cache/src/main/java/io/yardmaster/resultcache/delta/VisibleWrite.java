package io.yardmaster.resultcache.delta;

import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeletePredicate;
import java.util.List;

/** All that the transaction of one visible version wrote to the partition. */
sealed interface VisibleWrite {
  VersionChange change();

  /** Returns whether the write's delta can be computed with {@code columns}. */
  default boolean hasColumns(List<Column> columns) {
    return !(this instanceof Rows upsert) || upsert.rows().canSelectColumns(columns);
  }

  record Rows(VersionChange change, ColumnRows rows, boolean partial) implements VisibleWrite {}

  record Deletion(VersionChange change, DeletePredicate predicate) implements VisibleWrite {}
}
