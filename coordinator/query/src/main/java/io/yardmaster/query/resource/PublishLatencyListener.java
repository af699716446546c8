package io.yardmaster.query.resource;

import io.yardmaster.admission.ScanConcurrencyLimiter;
import io.yardmaster.cluster.ChangeListener;
import io.yardmaster.metadata.replay.VersionChange;
import java.util.List;

/** Reports each visible transaction to {@code pacer} once, however many partitions it changed. */
public record PublishLatencyListener(ScanConcurrencyLimiter pacer) implements ChangeListener {
  @Override
  public void onVisible(List<VersionChange> changes) {
    long previousTxnId = 0;
    for (VersionChange change : changes) {
      if (change.txnId() != previousTxnId) {
        pacer.recordPublish(change.publishLatency());
      }
      previousTxnId = change.txnId();
    }
  }
}
