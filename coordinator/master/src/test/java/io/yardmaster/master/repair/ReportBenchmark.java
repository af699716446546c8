package io.yardmaster.master.repair;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.scale.Cost;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.master.scale.SyntheticJournal.ClusterSize;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReportTabletsRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Measures the CPU time to decode tablet reports and compare them with an image (G6).
 *
 * <p>Arguments: a scratch directory, CUSTOMER or TARGET, placement_group_size and
 * tablet_version_counters. See journal/metadata-scale.md.
 */
final class ReportBenchmark {
  private static final int REPORT_COUNT = 300;
  private static final int ROUND_COUNT = 4;

  private ReportBenchmark() {}

  static void main(String[] arguments) throws IOException {
    try (RocksDbStore store = new RocksDbStore(Path.of(arguments[0], "history"))) {
      MetadataStateMachine stateMachine = new MetadataStateMachine(store);
      SyntheticJournal journal = new SyntheticJournal(stateMachine);
      journal.setTabletCounters(Boolean.parseBoolean(arguments[3]));
      journal.createCluster(ClusterSize.valueOf(arguments[1]), Integer.parseInt(arguments[2]));
      measureReports(stateMachine.getImage());
    }
  }

  private static void measureReports(MetadataImage image) throws IOException {
    Map<Long, ByteString> reportsByNode = new TreeMap<>();
    List<List<ReplicaInfo>> decodedReports = new ArrayList<>();
    int replicaCount = 0;
    for (long nodeId = 1; nodeId <= REPORT_COUNT; nodeId++) {
      ReportTabletsRequest.Builder report = SyntheticJournal.createReport(image, nodeId);
      report.getReplicasBuilder(0).setCorrupt(true);
      // Nodes list their replicas in hash order.
      List<ReplicaInfo> replicas = new ArrayList<>(report.getReplicasList());
      Collections.shuffle(replicas, new SplittableRandom(nodeId));
      decodedReports.add(replicas);
      report.clearReplicas().addAllReplicas(replicas);
      reportsByNode.put(nodeId, report.build().toByteString());
      replicaCount += report.getReplicasCount();
    }
    // The first round includes counting the replicas of all nodes.
    ReportComparator comparator = new ReportComparator();
    for (int round = 0; round < ROUND_COUNT; round++) {
      Cost cost = Cost.measureAction(() -> compareReports(image, comparator, reportsByNode));
      System.out.printf(
          "%d reports with %d replicas: %s, %.1f ms of CPU per 10,000 replicas%n",
          REPORT_COUNT, replicaCount, cost, cost.cpuMillis() * 10_000 / replicaCount);
    }
    PartitionSizeMeter meter = new PartitionSizeMeter();
    for (int round = 0; round < ROUND_COUNT; round++) {
      System.out.printf(
          "partition sizes: %s%n",
          Cost.measureAction(
              () -> decodedReports.forEach(replicas -> meter.addReport(image, replicas))));
    }
  }

  private static void compareReports(
      MetadataImage image, ReportComparator comparator, Map<Long, ByteString> reportsByNode)
      throws IOException {
    for (Map.Entry<Long, ByteString> report : reportsByNode.entrySet()) {
      List<ReplicaInfo> replicas =
          ReportTabletsRequest.parseFrom(report.getValue()).getReplicasList();
      int suspectCount =
          comparator.compareReport(image, report.getKey(), replicas).suspectTablets().size();
      checkState(suspectCount == 1, "Found suspectCount=%s, expected 1", suspectCount);
    }
  }
}
