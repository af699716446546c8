package io.yardmaster.resultcache.delta;

import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.DeletePredicate;

/** All that the transaction of one visible version wrote to the partition. */
sealed interface VisibleWrite {
  VersionChange change();

  record Rows(VersionChange change, ColumnRows rows, boolean partial) implements VisibleWrite {}

  record Deletion(VersionChange change, DeletePredicate predicate) implements VisibleWrite {}
}
