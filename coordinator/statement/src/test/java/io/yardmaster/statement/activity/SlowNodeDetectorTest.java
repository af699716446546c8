package io.yardmaster.statement.activity;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.TrafficClass;
import io.yardmaster.statement.proto.ActivityReport;
import io.yardmaster.statement.proto.NodeLatency.Phase;
import io.yardmaster.statement.proto.SlowPeriod;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends calls through the meter to the detector, on a virtual clock. */
class SlowNodeDetectorTest {
  private static final Duration THRESHOLD = Duration.ofMillis(25);
  private static final Reply OK = Reply.newBuilder().setStatus(Status.OK).build();
  private static final long SLOW_NODE_ID = 2;

  private final Set<Long> deadNodeIds = new HashSet<>();
  private long callNanos;
  private long nowMillis;
  private int nodeCount = 5;
  private CompletableFuture<Reply> pendingReply;

  private final NodeCallMeter meter =
      new NodeCallMeter(
          (_, _, _, _) -> pendingReply = new CompletableFuture<>(),
          new Ticker() {
            @Override
            public long read() {
              return callNanos;
            }
          },
          THRESHOLD);

  /** Table n has the ids from 100 * n. */
  private final SlowNodeDetector detector =
      new SlowNodeDetector("a", id -> !deadNodeIds.contains(id), id -> Optional.of(id / 100));

  @ParameterizedTest
  @CsvSource({"2", "5", "1000"})
  void namesNodePhaseAndTables(int clusterNodeCount) {
    nodeCount = clusterNodeCount;

    runWindows(
        3,
        nodeId -> {
          sendCall(createWrite(nodeId, 701, 0), nodeId == SLOW_NODE_ID ? 200 : 4, OK);
          sendCall(createWrite(nodeId, 801, 0), 4, OK);
          sendCall(createPublish(nodeId, 700), 4, OK);
        });

    assertThat(detector.listPeriods()).hasSize(1);
    SlowPeriod period = detector.listPeriods().getFirst();
    assertThat(NodePhase.of(period.getLatency()))
        .isEqualTo(new NodePhase(SLOW_NODE_ID, Phase.WRITE));
    assertThat(period.getTableIdsList()).containsExactly(7L);
    assertThat(period.getOngoing()).isTrue();
    assertThat(period.getLatency().getTotalMicros()).isEqualTo(3 * 204_000);
    assertThat(period.getLatency().getExpectedMicros()).isEqualTo(3 * 8_000);
  }

  @ParameterizedTest
  @CsvSource({"4, 4", "900, 900", "2000, 900", "20, 1"})
  void namesNoNodeBelowTheRatioOrThreshold(long slowerMillis, long otherMillis) {
    runPublishes(20, slowerMillis, otherMillis);

    assertThat(detector.listPeriods()).isEmpty();
  }

  @Test
  void namesNoNodeThatOnlyGetsLargerWrites() {
    runWindows(
        10,
        nodeId -> {
          sendCall(createWrite(nodeId, 701, 0), 4, OK);
          if (nodeId <= 2) {
            sendCall(createWrite(nodeId, 801, 1 << 20), 500, OK);
          }
        });

    assertThat(detector.listPeriods()).isEmpty();
  }

  @Test
  void comparesScansWithoutTheirOperators() {
    runWindows(
        3,
        nodeId -> {
          Reply.Builder reply = OK.toBuilder();
          long operatorMillis = nodeId == 1 ? 500 : 1;
          reply
              .getExecuteFragmentBuilder()
              .getPageBuilder()
              .setLast(true)
              .addStatisticsBuilder()
              .setElapsedNanos(operatorMillis * 1_000_000);
          Request.Builder request = Request.newBuilder().setNodeId(nodeId);
          request
              .getExecuteFragmentBuilder()
              .getPlanBuilder()
              .addScanReplicasBuilder()
              .addTabletIds(901);
          sendCall(
              request.build(), operatorMillis + (nodeId == SLOW_NODE_ID ? 100 : 2), reply.build());
        });

    assertThat(detector.listPeriods())
        .extracting(period -> NodePhase.of(period.getLatency()))
        .containsExactly(new NodePhase(SLOW_NODE_ID, Phase.SCAN));
    assertThat(detector.listPeriods().getFirst().getTableIdsList()).containsExactly(9L);
  }

  @Test
  void ignoresOnePauseButNotRecurringOnes() {
    runPublishes(2, 3_000, 4);
    runPublishes(6, 4, 4);
    assertThat(detector.listPeriods()).isEmpty();

    for (int count = 0; count < 3; count++) {
      runPublishes(1, 3_000, 4);
      runPublishes(1, 4, 4);
    }
    assertThat(detector.listPeriods()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"TIMEOUT, 1", "CONNECTION_LOST, 0"})
  void countsOnlyTimeoutsAmongFailures(RpcException.Reason reason, int expectedPeriodCount) {
    runWindows(
        3,
        nodeId -> {
          if (nodeId == SLOW_NODE_ID) {
            startCall(createPublish(nodeId, 700), 1_000);
            pendingReply.completeExceptionally(new RpcException(reason, "injected"));
          } else {
            sendCall(createPublish(nodeId, 700), 4, OK);
          }
        });

    assertThat(detector.listPeriods()).hasSize(expectedPeriodCount);
  }

  @Test
  void keepsEndedPeriodForAnHour() {
    runPublishes(4, 200, 4);
    runPublishes(12 * 59, 4, 4);

    SlowPeriod period = detector.listPeriods().getFirst();
    assertThat(period.getOngoing()).isFalse();
    assertThat(List.of(period.getStartMillis(), period.getEndMillis()))
        .containsExactly(0L, 20_000L);

    runPublishes(13, 4, 4);
    assertThat(detector.listPeriods()).isEmpty();
  }

  @Test
  void endsPeriodOfDeadNode() {
    runPublishes(3, 200, 4);
    deadNodeIds.add(SLOW_NODE_ID);
    runPublishes(5, 200, 4);

    assertThat(detector.listPeriods()).extracting(SlowPeriod::getOngoing).containsExactly(false);
  }

  @Test
  void endsPeriodWithoutCalls() {
    runPublishes(3, 200, 4);
    runWindows(25, _ -> {});

    assertThat(detector.listPeriods()).extracting(SlowPeriod::getOngoing).containsExactly(false);
  }

  @Test
  void joinsOnlyOverlappingPeriodsOfCoordinators() {
    runPublishes(3, 200, 4);
    runPublishes(6, 4, 4);
    runPublishes(3, 200, 4);
    SlowPeriod peerPeriod =
        detector.listPeriods().getLast().toBuilder()
            .setCoordinatorNames(0, "b")
            .setTableIds(0, 8)
            .build();

    ActivityReport merged =
        ActivitySums.mergeReports(
            List.of(
                ActivityReport.newBuilder().addAllSlowPeriods(detector.listPeriods()).build(),
                ActivityReport.newBuilder().addSlowPeriods(peerPeriod).build()));

    assertThat(merged.getSlowPeriodsList())
        .extracting(period -> period.getCoordinatorNamesList() + " " + period.getTableIdsList())
        .containsExactly("[a, b] [7, 8]", "[a] [7]");
  }

  private void runPublishes(int windowCount, long slowerMillis, long otherMillis) {
    runWindows(
        windowCount,
        nodeId ->
            sendCall(
                createPublish(nodeId, 700),
                nodeId == SLOW_NODE_ID ? slowerMillis : otherMillis,
                OK));
  }

  private void runWindows(int windowCount, LongConsumer callsOfNode) {
    for (int window = 0; window < windowCount; window++) {
      for (long nodeId = 1; nodeId <= nodeCount; nodeId++) {
        callsOfNode.accept(nodeId);
      }
      nowMillis += SlowNodeDetector.WINDOW.toMillis();
      var _ = detector.judgeWindow(meter.pollWindow(), nowMillis, THRESHOLD);
    }
  }

  private void sendCall(Request request, long millis, Reply reply) {
    startCall(request, millis);
    pendingReply.complete(reply);
  }

  private void startCall(Request request, long millis) {
    var _ = meter.call("node", TrafficClass.WRITE, request, Duration.ofMinutes(1));
    callNanos += millis * 1_000_000;
  }

  private static Request createWrite(long nodeId, long tabletId, int byteCount) {
    WriteItem.Builder item = WriteItem.newBuilder().setTabletId(tabletId);
    item.getBatchBuilder().addColumnsBuilder().setValues(ByteString.copyFrom(new byte[byteCount]));
    Request.Builder request = Request.newBuilder().setNodeId(nodeId);
    request.getWriteRowsBuilder().addItems(item);
    return request.build();
  }

  private static Request createPublish(long nodeId, long partitionId) {
    Request.Builder request = Request.newBuilder().setNodeId(nodeId);
    request
        .getPublishVersionsBuilder()
        .addTransactionsBuilder()
        .addPartitionsBuilder()
        .setPartitionId(partitionId);
    return request.build();
  }
}
