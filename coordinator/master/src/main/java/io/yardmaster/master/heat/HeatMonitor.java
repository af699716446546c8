package io.yardmaster.master.heat;

import io.yardmaster.cluster.proto.ScannedRows;
import io.yardmaster.master.compaction.CompactionMonitor;
import io.yardmaster.master.compaction.NodeCapacities;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Counts the traffic on the master's loop, and averages it in the background. */
public final class HeatMonitor {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final MasterContext masterContext;
  private final CompactionMonitor compaction;
  private final HeatMeter meter;
  private TrafficSample sample = new TrafficSample();
  private HeatMap heatMap = HeatMap.EMPTY;

  public HeatMonitor(MasterContext masterContext, CompactionMonitor compaction) {
    this.masterContext = masterContext;
    this.compaction = compaction;
    meter = new HeatMeter(masterContext.nanoTime());
  }

  /** Passes each new measurement to {@code listener}. */
  public void start(Consumer<HeatMap> listener) {
    masterContext.schedule(INTERVAL, () -> finishSample(listener));
  }

  public HeatMap getHeatMap() {
    return heatMap;
  }

  public void recordVisibleTransaction(TransactionStatus transaction) {
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = masterContext.getImage().partitions().get(write.getPartitionId());
      if (partition != null) {
        sample.addWrite(write, partition.layout().getBucketCount());
      }
    }
  }

  public void recordScans(List<ScannedRows> scans) {
    scans.forEach(sample::addScans);
  }

  private void finishSample(Consumer<HeatMap> listener) {
    TrafficSample finishedSample = sample;
    sample = new TrafficSample();
    MetadataImage image = masterContext.getImage();
    NodeCapacities capacities = compaction.getCapacities();
    long nanoTime = masterContext.nanoTime();
    masterContext.computeInBackground(
        () -> meter.addSample(finishedSample, image, capacities, nanoTime),
        newHeatMap -> {
          heatMap = newHeatMap;
          listener.accept(newHeatMap);
          start(listener);
        });
  }
}
