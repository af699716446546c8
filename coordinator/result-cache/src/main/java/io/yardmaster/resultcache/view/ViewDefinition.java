package io.yardmaster.resultcache.view;

import com.google.common.hash.HashCode;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.nio.ByteBuffer;
import java.util.List;

/** What a view holds, whatever the partition and version. Immutable. */
public interface ViewDefinition {
  /** Identifies the view among those of one partition. */
  HashCode getFingerprint();

  /** Returns the fragment for any share of the tablets. Its scans all have replicas_index 0. */
  List<PlanNode> getBuildPlan();

  /** Returns the types of the rows of {@link #getBuildPlan}. */
  List<DataType> getBuildTypes();

  /** Returns the columns of the batches that {@link ViewState#advance} takes. */
  List<Column> getInputColumns();

  ViewBuilder createBuilder();

  /** Reads what {@link ViewState#encode} returned for the same fingerprint in the same release. */
  ViewState decodeState(ByteBuffer encoded);
}
