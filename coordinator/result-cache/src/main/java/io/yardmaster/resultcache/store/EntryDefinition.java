package io.yardmaster.resultcache.store;

import com.google.common.hash.HashCode;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.List;

/**
 * What an entry holds, whatever the partition and version. Immutable.
 *
 * <p>Only the entries of a {@link MaintainedDefinition} advance. Any other serves a single version.
 * Its build is the scan that the query would send anyway, so it runs under that query's permit.
 */
public interface EntryDefinition {
  /** Merges the rows of the build plan as they arrive. Not thread-safe. */
  interface Builder {
    void addBatch(Batch rows);

    long getRetainedBytes();

    EntryState finish();
  }

  HashCode getFingerprint();

  /** Returns the fragment for any share of a partition's tablets. */
  List<PlanNode> getBuildPlan();

  List<DataType> getBuildTypes();

  Builder createBuilder();

  default long computePlanBytes() {
    return getBuildPlan().stream().mapToLong(PlanNode::getSerializedSize).sum();
  }
}
