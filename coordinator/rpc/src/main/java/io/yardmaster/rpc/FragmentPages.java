package io.yardmaster.rpc;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The paging of a fragment's output stream. */
public final class FragmentPages {
  public static final String EXECUTION_CHANGED_MESSAGE = "the execution_id changed between pages";

  /** Adds the ids of the cluster and the node to a request, and sends it. */
  public interface NodeCaller {
    CompletableFuture<Reply> callNode(Request.Builder request);
  }

  private FragmentPages() {}

  /** Returns the body of a reply to {@code ExecuteFragment} or {@code FetchPage}. */
  public static FragmentReply getBody(Reply reply) {
    return reply.hasFetchPage() ? reply.getFetchPage() : reply.getExecuteFragment();
  }

  public static FetchPageRequest createNextFetch(long queryId, int fragmentId, Page previous) {
    return FetchPageRequest.newBuilder()
        .setQueryId(queryId)
        .setFragmentId(fragmentId)
        .setPageIndex(previous.getPageIndex() + 1)
        .build();
  }

  /** A duplicated request can restart a fragment, whose pages then repeat or skip rows. */
  public static boolean isSameExecution(Page previous, Page page) {
    return page.getExecutionId() == previous.getExecutionId();
  }

  /** Runs {@code fragment}, and collects its whole output, which must be small. */
  public static CompletableFuture<List<ColumnBatch>> readAllBatches(
      ExecuteFragmentRequest.Builder fragment, NodeCaller node) {
    Reader reader = new Reader(fragment.setInlineFirstPage(true).build(), node, new ArrayList<>());
    return reader.readPages(Request.newBuilder().setExecuteFragment(fragment), null);
  }

  private record Reader(
      ExecuteFragmentRequest fragment, NodeCaller node, List<ColumnBatch> batches) {
    CompletableFuture<List<ColumnBatch>> readPages(
        Request.Builder request, @Nullable Page previous) {
      return node.callNode(request).thenCompose(reply -> handleReply(reply, previous));
    }

    private CompletableFuture<List<ColumnBatch>> handleReply(Reply reply, @Nullable Page previous) {
      if (reply.getStatus() != Status.OK) {
        throw new YardmasterException(ErrorCode.REPLICA_UNAVAILABLE, reply.getStatus().name());
      }
      Page page = getBody(reply).getPage();
      if (previous != null && !isSameExecution(previous, page)) {
        throw new YardmasterException(ErrorCode.UNAVAILABLE, EXECUTION_CHANGED_MESSAGE);
      }
      batches.addAll(page.getBatchesList());
      if (page.getLast()) {
        return CompletableFuture.completedFuture(batches);
      }
      FetchPageRequest fetch =
          createNextFetch(fragment.getQueryId(), fragment.getFragmentId(), page);
      return readPages(Request.newBuilder().setFetchPage(fetch), page);
    }
  }
}
