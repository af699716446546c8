package io.yardmaster.storagenode.query;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.query.PlanTree.SortKey.ascending;
import static io.yardmaster.storagenode.query.PlanTree.ofRange;
import static io.yardmaster.storagenode.query.Term.call;
import static io.yardmaster.storagenode.query.Term.column;
import static io.yardmaster.storagenode.query.Term.literal;
import static io.yardmaster.storagenode.query.TestQuery.readStream;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.CancelQueryRequest;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.PlanNode.Aggregate.Function;
import io.yardmaster.protocol.PlanNode.Exchange.Source;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.FakePeer;
import io.yardmaster.storagenode.harness.NodeProcess;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import io.yardmaster.storagenode.query.PlanTree.Measure;
import io.yardmaster.storagenode.query.TestQuery.TestFragment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rules Q4 and Q5. */
class FragmentConformanceTest {
  private static final PlanTree SMALL = ofRange("a", 3);
  private static final PlanTree LARGE = ofRange("a", 500).join(Kind.INNER, ofRange("b", 500));

  /** It has 2.5 x 10^11 rows. */
  private static final PlanTree ENDLESS =
      LARGE.join(Kind.INNER, ofRange("c", 1000)).join(Kind.INNER, ofRange("d", 1000));

  private static final Measure COUNT = new Measure("count", Function.COUNT);

  @AutoClose private static final TestNode NODE = TestNode.connectOrStart();

  private final TestQuery query = new TestQuery();

  @AfterEach
  void cancelQuery() {
    query.cancel(NODE, CancelQueryRequest.newBuilder().setAll(true));
  }

  @Test
  void q4InlinesTheFirstPageAndMarksTheLast() {
    Reply reply =
        query
            .createFragment(NODE, SMALL.limit(2))
            .configure(request -> request.setInlineFirstPage(true))
            .send();

    Page page = reply.getExecuteFragment().getPage();
    assertThat(ProtocolClient.decodeRows(List.of(page), SMALL.types()))
        .containsExactly(createRow(0L), createRow(1L));
    assertThat(page.getLast()).isTrue();
    assertThat(page.getStatisticsList())
        .extracting(OperatorStatistics::getOutputRowCount)
        .containsExactly(3L, 2L);
  }

  @Test
  void q4ServesOnlyTheLatestAndTheNextPage() {
    TestFragment fragment = query.createFragment(NODE, ENDLESS).start();

    Page first = fragment.fetchPage(0).getFetchPage().getPage();
    Page second = fragment.fetchPage(1).getFetchPage().getPage();

    assertThat(second.getPageIndex()).isEqualTo(1);
    assertThat(second.getExecutionId()).isEqualTo(first.getExecutionId());
    assertThat(fragment.fetchPage(1).getFetchPage().getPage()).isEqualTo(second);
    assertThat(fragment.fetchPage(0).getStatus()).isEqualTo(Status.INVALID_ARGUMENT);
    assertThat(fragment.fetchPage(3).getStatus()).isEqualTo(Status.INVALID_ARGUMENT);
  }

  @Test
  void q4HashesRowsAsInW7WithZeroAndNanNormalized() {
    List<Double> values =
        List.of(
            0.0, -0.0, 1.0, 2.0, 3.0, Double.NaN, Double.longBitsToDouble(0xFFF8_0000_0000_0001L));
    PlanTree plan =
        PlanTree.ofRows(
            List.of("a"),
            List.of(Types.DOUBLE),
            values.stream().map(value -> createRow(value)).toList(),
            4);
    TestFragment fragment = query.createFragment(NODE, plan).distribute(7, "a").start();

    List<Object> received = new ArrayList<>();
    for (int stream = 0; stream < 7; stream++) {
      for (List<Object> row : fragment.fetchRows(stream)) {
        CRC32 hash = new CRC32();
        hash.update(
            ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(Double.doubleToLongBits((Double) row.getFirst() + 0.0))
                .array());
        assertThat(hash.getValue() % 7).isEqualTo(stream);
        received.addAll(row);
      }
    }
    assertThat(received).containsExactlyInAnyOrderElementsOf(values);
  }

  @Test
  void q4PausesForAnUnreadStreamUntilItIsClosed() {
    TestFragment fragment =
        query
            .createFragment(NODE, LARGE)
            .distribute(2)
            .configure(request -> request.setOutputBufferBytes(1))
            .start();
    assertThat(fragment.fetchPage(0).getStatus()).isEqualTo(Status.OK);

    CompletableFuture<Reply> secondPage = fragment.sendFetch(0, 1);
    assertThat(query.execute(NODE, LARGE.aggregate(List.of(), COUNT)))
        .containsExactly(createRow(250_000L));
    assertThat(secondPage).isNotDone();
    fragment.closeStream(1);

    assertThat(secondPage.join().getFetchPage().getPage().getBatchesList()).isNotEmpty();
    assertThat(fragment.sendFetch(1, 0).join().getStatus()).isNotEqualTo(Status.OK);
  }

  @Test
  void q4ExchangeReadsLocalAndRemoteStreamsConcurrently() {
    try (TestNode peer = TestNode.connectOrStartPeer()) {
      // Each fragment pauses unless both of its streams are read.
      TestFragment local = query.createFragment(NODE, LARGE).distribute(2).start();
      TestFragment remote = query.createFragment(peer, LARGE).distribute(2, "b").start();
      PlanTree exchange =
          LARGE.toExchange(
              List.of(
                  local.toSource(0), local.toSource(1), remote.toSource(0), remote.toSource(1)));

      assertThat(
              query.execute(
                  NODE,
                  exchange.aggregate(List.of(), COUNT, new Measure("sum", Function.SUM, "b"))))
          .containsExactly(createRow(750_000L, 750_000L * 499 / 2));
    }
  }

  @Test
  void q4ExchangeFailsWithTheStatusOfItsSource() {
    try (TestNode peer = TestNode.connectOrStartPeer()) {
      for (TestNode sourceNode : List.of(NODE, peer)) {
        TestFragment healthy = query.createFragment(sourceNode, SMALL).start();
        TestFragment failing =
            query
                .createFragment(sourceNode, SMALL.filter(Term.raiseError(Types.BOOLEAN, "failed")))
                .start();
        TestFragment unknown = query.createFragment(sourceNode, SMALL);

        assertThat(getOutcome(readStream(List.of(healthy, failing), 0)))
            .isEqualTo(Status.EVALUATION_ERROR);
        assertThat(getOutcome(readStream(List.of(unknown), 0)))
            .isEqualTo(Status.FRAGMENT_NOT_FOUND);
      }
    }
  }

  @Test
  void q4ExchangeFailsIfTheExecutionIdChanges() {
    try (FakePeer source = new FakePeer()) {
      source.setResponder(
          request -> {
            long pageIndex = request.getFetchPage().getPageIndex();
            Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK);
            reply
                .getFetchPageBuilder()
                .getPageBuilder()
                .setPageIndex(pageIndex)
                .setExecutionId(pageIndex)
                .setLast(pageIndex == 1);
            return Optional.of(reply.build());
          });

      assertThat(getOutcome(readFrom(source))).isEqualTo(Status.SOURCE_UNAVAILABLE);
    }
  }

  @Test
  void q4ExchangeFailsIfItsSourceIsLost() {
    TestFragment fragment;
    try (FakePeer source = new FakePeer()) {
      source.setResponder(_ -> Optional.empty());
      fragment = query.createFragment(NODE, readFrom(source)).start();
      source.awaitRequest(Request::hasFetchPage);
    }

    assertThat(fragment.fetchPage(0).getStatus()).isEqualTo(Status.SOURCE_UNAVAILABLE);
  }

  @Test
  void q1ReachedLimitClosesItsExchangeSources() {
    try (TestNode peer = TestNode.connectOrStartPeer()) {
      List<TestFragment> sources =
          List.of(
              query.createFragment(NODE, ENDLESS).start(),
              query.createFragment(peer, ENDLESS).start());

      assertThat(query.execute(NODE, readStream(sources, 0).limit(5))).hasSize(5);

      for (TestFragment source : sources) {
        waitUntil(
            "the source has ended",
            () -> source.fetchPage(1000).getStatus() == Status.FRAGMENT_NOT_FOUND);
      }
    }
  }

  @Test
  void q5TimeoutEndsComputingWaitingAndPausedFragments() {
    try (FakePeer silentSource = new FakePeer()) {
      silentSource.setResponder(_ -> Optional.empty());
      for (PlanTree plan :
          List.of(ENDLESS.aggregate(List.of(), COUNT), readFrom(silentSource), ENDLESS)) {
        TestFragment fragment =
            query.createFragment(NODE, plan).configure(request -> request.setTimeoutMillis(100));
        fragment.send();

        waitUntil(
            "the fragment has timed out",
            () -> fragment.fetchPage(1000).getStatus() == Status.TIMEOUT);
      }
    }
  }

  @Test
  void q5MemoryLimitCountsOperatorsAndUnreadPages() {
    PlanTree sort = ENDLESS.sort(0, OptionalLong.empty(), ascending("d"));
    PlanTree join = ofRange("e", 1).join(Kind.INNER, ENDLESS);
    for (PlanTree plan : List.of(sort, join, ENDLESS.aggregate(ENDLESS.names()), ENDLESS)) {
      TestFragment fragment =
          query
              .createFragment(NODE, plan)
              .configure(
                  request -> request.setMemoryLimitBytes(1 << 20).setOutputBufferBytes(1 << 30))
              .start();

      waitUntil(
          "the fragment has failed",
          () -> fragment.fetchPage(1000).getStatus() == Status.MEMORY_LIMIT);
    }
  }

  @Test
  void q5FailedAndFinishedFragmentsFreeTheNodesQueryMemory() {
    try (TestNode node = TestNode.start("query_memory_bytes=4000000")) {
      for (int attempt = 0; attempt < 8; attempt++) {
        Reply failure =
            query.createFragment(node, LARGE.aggregate(LARGE.names())).start().fetchPage(0);
        assertThat(failure.getStatus()).isEqualTo(Status.MEMORY_LIMIT);
        assertThat(failure.getMessage()).contains("query_memory_bytes");

        assertThat(query.createFragment(node, LARGE).start().fetchPages(0)).hasSizeGreaterThan(3);
      }
    }
  }

  @Test
  void q5LongStringsDoNotExhaustASmallHeap() {
    try (TestNode node = TestNode.startProcess(NodeProcess.SMALL_NODE_OPTIONS)) {
      PlanTree computed =
          ofRange("a", 200).addColumn("s", call("repeat", literal("x"), literal(1_000_000)));
      PlanTree shared = ofRange("a", 1000).addColumn("s", literal("x".repeat(1_000_000)));
      PlanTree lengths =
          computed
              .addColumn("n", call("length", column("s")))
              .aggregate(List.of(), new Measure("n", Function.SUM, "n"));

      for (PlanTree plan :
          List.of(
              shared.limit(999, ascending("a")),
              shared.aggregate(shared.names()),
              ofRange("b", 1).join(Kind.INNER, shared),
              computed.limit(999, ascending("a")))) {
        assertThat(query.createFragment(node, plan).start().fetchPage(0).getStatus())
            .isEqualTo(Status.MEMORY_LIMIT);
      }
      assertThat(query.createFragment(node, shared).start().fetchPage(0).getStatus())
          .isEqualTo(Status.OK);
      assertThat(query.execute(node, lengths)).containsExactly(createRow(200_000_000L));
    }
  }

  @Test
  void q5SlotIsFreedOnceTheLastPagesAreFetched() {
    try (TestNode node = TestNode.start("max_concurrent_fragments=1")) {
      TestFragment first = query.createFragment(node, SMALL).distribute(2).start();
      TestFragment second = query.createFragment(node, SMALL);

      first.fetchPages(0);
      assertThat(second.send().getStatus()).isEqualTo(Status.BUSY);
      first.fetchPages(1);
      assertThat(second.send().getStatus()).isEqualTo(Status.OK);
    }
  }

  @Test
  void q5RunningOrCancelledIdDoesNotStartAgain() {
    TestFragment running = query.createFragment(NODE, ENDLESS.aggregate(List.of(), COUNT)).start();
    CompletableFuture<Reply> waitingFetch = running.sendFetch(0, 0);
    assertThat(running.send().getStatus()).isEqualTo(Status.FRAGMENT_EXISTS);

    query.cancel(
        NODE, CancelQueryRequest.newBuilder().addFragmentIds(running.request().getFragmentId()));

    assertThat(waitingFetch.join().getStatus()).isEqualTo(Status.CANCELLED);
    assertThat(running.send().getStatus()).isEqualTo(Status.CANCELLED);
    assertThat(query.execute(NODE, SMALL)).hasSize(3);
    cancelQuery();
    assertThat(query.createFragment(NODE, SMALL).send().getStatus()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void q5BusyAndWaitingFragmentsBlockNeitherOrdersNorOtherFragments() {
    TestFragment busy =
        query.createFragment(NODE, ENDLESS.aggregate(List.of(), COUNT)).distribute(64).start();
    for (int stream = 0; stream < 64; stream++) {
      query.createFragment(NODE, readStream(List.of(busy), stream)).start();
    }

    assertThat(NODE.getClient().call(NODE.getClient().createHeartbeat()).getStatus())
        .isEqualTo(Status.OK);
    assertThat(NODE.getClient().findReplica(NODE.getClient().createReplica(DUPLICATE_SCHEMA)))
        .isPresent();
    assertThat(query.execute(NODE, SMALL)).hasSize(3);
  }

  private Status getOutcome(PlanTree plan) {
    return query
        .createFragment(NODE, plan.aggregate(List.of(), COUNT))
        .start()
        .fetchPage(0)
        .getStatus();
  }

  private static PlanTree readFrom(FakePeer source) {
    return SMALL.toExchange(
        List.of(
            Source.newBuilder().setAddress(source.getAddress()).setNodeId(allocateId()).build()));
  }
}
