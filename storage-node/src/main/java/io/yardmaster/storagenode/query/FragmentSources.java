package io.yardmaster.storagenode.query;

import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.plan.SourceFactory;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.storagenode.scan.ReplicaScan;
import io.yardmaster.storagenode.scan.ScanSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the Scan and Exchange operators of one fragment. */
final class FragmentSources implements SourceFactory {
  /** About two milliseconds of scanning. */
  private static final long MAX_SHORT_ROW_COUNT = 20_000;

  private final Request request;
  private final Fragment fragment;
  private final ScanSource scans;
  private final PageFetcher fetcher;
  private long estimatedRowCount;

  FragmentSources(Request request, Fragment fragment, ScanSource scans, PageFetcher fetcher) {
    this.request = request;
    this.fragment = fragment;
    this.scans = scans;
    this.fetcher = fetcher;
  }

  /**
   * Returns true if the opened plan neither waits nor is likely to be worth waking a thread for.
   */
  boolean isShortWork() {
    for (PlanNode node : request.getExecuteFragment().getPlan().getNodesList()) {
      if (node.hasExchange() || (node.hasJoin() && node.getJoin().getKeysCount() == 0)) {
        return false;
      }
    }
    return estimatedRowCount <= MAX_SHORT_ROW_COUNT;
  }

  @Override
  public Operator openScan(PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types) {
    ReplicaScan opened = scans.openScan(scan, replicas);
    estimatedRowCount += opened.estimateRowCount();
    return new ScanOperator(opened, types, fragment.getMemory().createReservation());
  }

  @Override
  public Operator openExchange(PlanNode.Exchange exchange) {
    return new ExchangeOperator(
        exchange, fragment, fetcher, request.getClusterId(), request.getNodeId());
  }

  private record ScanOperator(ReplicaScan scan, List<DataType> types, MemoryReservation memory)
      implements Operator {
    @Override
    public List<DataType> getTypes() {
      return types;
    }

    @Override
    public @Nullable Batch readBatch() {
      Batch batch = scan.readBatch();
      memory.resize(scan.getRetainedBytes());
      return batch;
    }

    @Override
    public long getScannedRowCount() {
      return scan.getScannedRowCount();
    }

    @Override
    public void close() {
      memory.release();
      scan.close();
    }
  }
}
