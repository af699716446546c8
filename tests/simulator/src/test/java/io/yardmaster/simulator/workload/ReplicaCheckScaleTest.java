package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionQueue;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ClusterHealth;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.ownership.RendezvousOwnership;
import io.yardmaster.cluster.topology.ClusterTopology;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.jobs.JobService;
import io.yardmaster.jobs.replicacheck.ReplicaCheck;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.runtime.VirtualProcess;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

/**
 * The tier of docs/sizing.md, with stub nodes and one coordinator. Days of heartbeats would take
 * too long, so the check runs on a clock of its own, with soft progress.
 */
class ReplicaCheckScaleTest extends ScriptedFixture {
  private static final int NODE_COUNT = 300;
  private static final int TABLET_COUNT = 180_000;
  private static final int BUCKET_COUNT = 30;

  /** 35 million rows at 100 ns. A digest of six columns was measured at about five times that. */
  private static final Duration SCAN_TIME = Duration.ofMillis(3_500);

  private final Scheduler clock = new Scheduler(1, null);
  private final EventLoop loop = new VirtualProcess(clock).createEventLoop();
  private final Admission admission =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), loop, 2L << 30);
  private final BitSet scannedReplicaIds = new BitSet();
  private int runningScanCount;
  private int maxRunningScanCount;
  private boolean areNodesDown;

  @Override
  Settings createSettings() {
    return super.createSettings().with(MasterSettings.BOOTSTRAP_FEATURE_LEVEL, "3");
  }

  @Test
  void finishesWithinTheIntervalIfScansTakeTenTimesAsLong() {
    startCheck(SCAN_TIME.multipliedBy(10));

    runUntilEndOfFirstInterval();

    assertThat(scannedReplicaIds.cardinality()).isEqualTo(3 * TABLET_COUNT);
    assertThat(maxRunningScanCount).isEqualTo(NODE_COUNT / 4);
  }

  @Test
  void finishesWithinTheIntervalWithTheFewestPermitsThatLoadsLeave() {
    int freePermitCount = 4;
    AdmissionQueue permits = admission.getQueue(ResourceGroup.PACED_FRAGMENTS);
    var _ = permits.requestPermit("other", permits.getBudget().getLimit() - freePermitCount);
    startCheck(SCAN_TIME);

    runUntilEndOfFirstInterval();

    assertThat(scannedReplicaIds.cardinality()).isEqualTo(3 * TABLET_COUNT);
    assertThat(maxRunningScanCount).isEqualTo(freePermitCount);
  }

  @Test
  void skipsNoTabletIfNoNodeAnswersForHalfADay() {
    startCheck(SCAN_TIME);
    waitForFirstScan();
    Duration outage = Duration.ofHours(12);
    areNodesDown = true;
    clock.runFor(outage);
    areNodesDown = false;

    clock.runFor(Settings.DEFAULTS.get(ReplicaCheck.INTERVAL).minus(outage));

    assertThat(scannedReplicaIds.cardinality()).isEqualTo(3 * TABLET_COUNT);
  }

  private void runUntilEndOfFirstInterval() {
    waitForFirstScan();
    clock.runFor(Settings.DEFAULTS.get(ReplicaCheck.INTERVAL));
  }

  private void waitForFirstScan() {
    for (int seconds = 0; seconds < 1_000 && runningScanCount == 0; seconds++) {
      clock.runFor(Duration.ofSeconds(1));
    }
  }

  private void startCheck(Duration scanTime) {
    MetadataImage image = createImage();
    JournalStatus leader = new JournalStatus(JournalStatus.State.LEADER, 1, 1, "");
    ClusterHealth health =
        Reflection.newProxy(
            ClusterHealth.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getJournalStatus" -> leader;
                  case "getStatusEpoch" -> image.epoch();
                  default -> null;
                });
    MetadataView metadata =
        Reflection.newProxy(
            MetadataView.class,
            (_, method, _) ->
                method.getName().equals("getImage")
                    ? image
                    : CompletableFuture.completedFuture(image));
    ClusterContext context =
        new ClusterContext(
            Settings.DEFAULTS,
            null,
            (_, _, request, _) -> scanReplica(request, scanTime),
            null,
            null,
            metadata,
            null,
            health,
            null,
            new ClusterTopology(() -> image, loop),
            new RendezvousOwnership("coordinator:9010", List::of, _ -> true, loop),
            null);
    JobService.start(
        context,
        admission,
        loop,
        List.of(new ReplicaCheck(Settings.DEFAULTS, loop.currentTimeMillis())));
  }

  private CompletableFuture<Reply> scanReplica(Request request, Duration scanTime) {
    if (areNodesDown) {
      return CompletableFuture.completedFuture(Reply.newBuilder().setStatus(Status.BUSY).build());
    }
    maxRunningScanCount = Math.max(maxRunningScanCount, ++runningScanCount);
    int replicaId =
        (int) request.getExecuteFragment().getPlan().getScanReplicas(0).getReplicaIds(0);
    Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK);
    reply.getExecuteFragmentBuilder().getPageBuilder().setLast(true);
    CompletableFuture<Reply> result = new CompletableFuture<>();
    clock.schedule(
        scanTime,
        () -> {
          runningScanCount--;
          scannedReplicaIds.set(replicaId);
          result.complete(reply.build());
        });
    return result;
  }

  private MetadataImage createImage() {
    Map<Long, StorageNode> nodes = new TreeMap<>();
    for (long nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      nodes.put(nodeId, StorageNode.newBuilder().setId(nodeId).build());
    }
    Partition template = getPartition();
    Map<Long, Partition> partitions = new TreeMap<>();
    for (long firstId = 0; firstId < TABLET_COUNT; firstId += BUCKET_COUNT) {
      List<Tablet> tablets =
          LongStream.range(firstId, firstId + BUCKET_COUNT)
              .mapToObj(ReplicaCheckScaleTest::createTablet)
              .toList();
      partitions.put(
          firstId,
          new Partition(
              firstId,
              template.tableId(),
              template.definition(),
              new TabletLayout(0, 3, tablets),
              /* created= */ true,
              /* committedVersion= */ 2,
              /* visibleVersion= */ 2,
              PartitionStatistics.EMPTY));
    }
    MetadataImage image = cluster.getCommittedImage();
    return new MetadataImage(
        image.journalIndex(),
        image.cluster(),
        TreePMap.from(nodes),
        image.catalog(),
        image.accounts(),
        TreePMap.from(partitions),
        image.unfinishedTransactions(),
        image.idBlocks());
  }

  private static Tablet createTablet(long tabletId) {
    return new Tablet(
        tabletId,
        LongStream.range(3 * tabletId, 3 * tabletId + 3)
            .mapToObj(id -> new Replica(id, id % NODE_COUNT, ReplicaState.VOTING))
            .toList());
  }
}
