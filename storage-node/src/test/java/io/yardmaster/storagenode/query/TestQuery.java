package io.yardmaster.storagenode.query;

import static io.yardmaster.storagenode.harness.Polling.TEST_TIMEOUT;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.protocol.CancelQueryRequest;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.PlanNode.Exchange.Source;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Acts as the coordinator of one query. */
final class TestQuery {
  private final long queryId = allocateId();
  private int fragmentCount;

  /** Returns a fragment with a new id that has not been sent yet. */
  TestFragment createFragment(TestNode node, PlanTree plan) {
    return new TestFragment(
        node,
        plan,
        ExecuteFragmentRequest.newBuilder()
            .setQueryId(queryId)
            .setFragmentId(fragmentCount++)
            .setPlan(plan.toPlan())
            .setTimeoutMillis(TEST_TIMEOUT.toMillis()));
  }

  List<List<Object>> execute(TestNode node, PlanTree plan) {
    return createFragment(node, plan).start().fetchRows(0);
  }

  void cancel(TestNode node, CancelQueryRequest.Builder cancellation) {
    node.getClient().execute(Request.newBuilder().setCancelQuery(cancellation.setQueryId(queryId)));
  }

  /** Returns an Exchange over one stream of each of {@code fragments}. */
  static PlanTree readStream(List<TestFragment> fragments, int outputIndex) {
    return fragments
        .getFirst()
        .plan()
        .toExchange(fragments.stream().map(fragment -> fragment.toSource(outputIndex)).toList());
  }

  record TestFragment(TestNode node, PlanTree plan, ExecuteFragmentRequest.Builder request) {
    TestFragment configure(Consumer<ExecuteFragmentRequest.Builder> change) {
      change.accept(request);
      return this;
    }

    /** Hashes the output on {@code columnNames}, or copies it if there are none. */
    TestFragment distribute(int streamCount, String... columnNames) {
      request
          .getOutputBuilder()
          .setDistribution(
              columnNames.length == 0 ? Output.Distribution.BROADCAST : Output.Distribution.HASH)
          .setStreamCount(streamCount)
          .addAllHashColumns(plan.getIndexes(List.of(columnNames)));
      return this;
    }

    Reply send() {
      return node.getClient().call(Request.newBuilder().setExecuteFragment(request));
    }

    TestFragment start() {
      node.getClient().execute(Request.newBuilder().setExecuteFragment(request));
      return this;
    }

    CompletableFuture<Reply> sendFetch(int outputIndex, long pageIndex) {
      return node.send(
          Request.newBuilder().setFetchPage(createFetch(outputIndex).setPageIndex(pageIndex)));
    }

    Reply fetchPage(long pageIndex) {
      return sendFetch(0, pageIndex).join();
    }

    void closeStream(int outputIndex) {
      node.getClient()
          .execute(Request.newBuilder().setFetchPage(createFetch(outputIndex).setClose(true)));
    }

    List<Page> fetchPages(int outputIndex) {
      List<Page> pages = new ArrayList<>();
      while (pages.isEmpty() || !pages.getLast().getLast()) {
        Reply reply = sendFetch(outputIndex, pages.size()).join();
        assertThat(reply.getStatus()).as("%s", reply.getMessage()).isEqualTo(Status.OK);
        pages.add(reply.getFetchPage().getPage());
      }
      return pages;
    }

    List<List<Object>> fetchRows(int outputIndex) {
      return ProtocolClient.decodeRows(fetchPages(outputIndex), plan.types());
    }

    Source toSource(int outputIndex) {
      return Source.newBuilder()
          .setAddress(node.getAddress())
          .setNodeId(node.getClient().getNodeId())
          .setFragmentId(request.getFragmentId())
          .setOutputIndex(outputIndex)
          .build();
    }

    private FetchPageRequest.Builder createFetch(int outputIndex) {
      return FetchPageRequest.newBuilder()
          .setQueryId(request.getQueryId())
          .setFragmentId(request.getFragmentId())
          .setOutputIndex(outputIndex);
    }
  }
}
