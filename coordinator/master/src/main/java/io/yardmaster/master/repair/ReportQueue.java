package io.yardmaster.master.repair;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The newest encoded report of each node that awaits its comparison. Thread-safe. */
final class ReportQueue {
  private final long maxByteCount;
  private final SequencedMap<Long, ByteString> reportsByNodeId = new LinkedHashMap<>();
  private long byteCount;

  ReportQueue(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Returns false if the report does not fit. One of any size fits into an empty queue. */
  synchronized boolean offerReport(long nodeId, ByteString report) {
    long otherByteCount = byteCount - reportsByNodeId.getOrDefault(nodeId, ByteString.EMPTY).size();
    if (otherByteCount > 0 && otherByteCount + report.size() > maxByteCount) {
      return false;
    }
    reportsByNodeId.put(nodeId, report);
    byteCount = otherByteCount + report.size();
    return true;
  }

  /** Removes the report of the node that has waited longest. */
  synchronized Map.@Nullable Entry<Long, ByteString> pollReport() {
    Map.Entry<Long, ByteString> report = reportsByNodeId.pollFirstEntry();
    byteCount -= report == null ? 0 : report.getValue().size();
    return report;
  }
}
