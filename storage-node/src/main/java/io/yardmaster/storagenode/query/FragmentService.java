package io.yardmaster.storagenode.query;

import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.NodeClient;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.scan.ScanSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Handles ExecuteFragment, FetchPage and CancelQuery. No method blocks. Thread-safe. */
public final class FragmentService implements AutoCloseable {
  private final ScanSource scans;
  private final ExpressionCompiler compiler;
  private final Executor executor;
  private final MemoryPool queryMemory;
  private final FragmentRegistry registry;
  private final PageFetcher fetcher;

  /** {@code executor} must start every task at once, because fragments wait for each other. */
  public FragmentService(
      ScanSource scans,
      ExpressionCompiler compiler,
      NodeClient client,
      Executor executor,
      int maxConcurrentFragments,
      long queryMemoryBytes) {
    this.scans = scans;
    this.compiler = compiler;
    this.executor = executor;
    queryMemory = new MemoryPool("query_memory_bytes", queryMemoryBytes);
    registry = new FragmentRegistry(maxConcurrentFragments);
    fetcher = new PageFetcher(registry, client, executor);
  }

  public void executeFragment(Call call) {
    Fragment fragment =
        new Fragment(
            call.getRequest().getExecuteFragment(),
            queryMemory,
            executor,
            registry::removeFragment);
    registry.addFragment(fragment);
    call.runAfterDispatch(() -> startFragment(call, fragment));
  }

  public void fetchPage(Call call) {
    replyWithPage(call, registry.fetchPage(call.getRequest().getFetchPage()));
  }

  public void cancelQuery(Call call) {
    registry.cancelFragments(call.getRequest().getCancelQuery());
    call.sendReply(Reply.newBuilder().setStatus(Status.OK));
  }

  /** Enforces the timeouts. Call it periodically. */
  public void expireFragments() {
    registry.expireFragments(System.nanoTime());
  }

  @Override
  public void close() {
    registry
        .listFragments()
        .forEach(fragment -> fragment.fail(Status.CANCELLED, "The node is stopping"));
  }

  private void startFragment(Call call, Fragment fragment) {
    Request request = call.getRequest();
    FragmentSources sources = new FragmentSources(request, fragment, scans, fetcher);
    RequestException refusal =
        fragment.open(request.getExecuteFragment().getPlan(), compiler, sources);
    if (refusal != null) {
      replyWithPage(call, CompletableFuture.failedFuture(refusal));
      return;
    }
    replyWithPage(
        call,
        request.getExecuteFragment().getInlineFirstPage()
            ? fragment.fetchPage(FetchPageRequest.getDefaultInstance())
            : CompletableFuture.completedFuture(FragmentReply.getDefaultInstance()));
    if (sources.isShortWork()) {
      fragment.produceOutput();
    } else {
      executor.execute(fragment::produceOutput);
    }
  }

  private static void replyWithPage(Call call, CompletableFuture<FragmentReply> outcome) {
    outcome.whenComplete(
        (result, failure) -> {
          Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK);
          FragmentReply body = result;
          if (failure instanceof RequestException refusal) {
            reply.setStatus(refusal.getStatus()).setMessage(refusal.getMessage());
            body =
                FragmentReply.newBuilder().addAllReplicaFaults(refusal.getReplicaFaults()).build();
          }
          call.sendReply(
              call.getRequest().hasFetchPage()
                  ? reply.setFetchPage(body)
                  : reply.setExecuteFragment(body));
        });
  }
}
