package io.yardmaster.statement;

import com.google.protobuf.ByteString;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.TableOwnership;
import io.yardmaster.common.Futures;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.resultcache.proto.OwnerQueryReply;
import io.yardmaster.resultcache.proto.OwnerQueryRequest;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.StatementRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A prototype that runs each aggregate or top-N on its table's owner, which is then the only
 * coordinator with its cache entries. That divides their memory by the number of coordinators.
 *
 * <p>It is off unless the system property {@code yardmaster.forwardQueries} is true. Turn it on
 * only to measure: it forwards no session variables, and buffers whole results
 * (journal/result-cache.md).
 */
public final class QueryForwarder implements QueryExecutor {
  /** The client's request. It is unbound on the owner, so a query is forwarded at most once. */
  public static final ScopedValue<StatementRequest> REQUEST = ScopedValue.newInstance();

  private static final boolean IS_ENABLED = Boolean.getBoolean("yardmaster.forwardQueries");
  private static final RpcMethod<OwnerQueryRequest, OwnerQueryReply> RUN_QUERY =
      new RpcMethod<>("statement.run_query", OwnerQueryRequest.parser(), OwnerQueryReply.parser());

  private record ReplySink(OwnerQueryReply.Builder reply) implements ResultSink {
    @Override
    public void acceptColumns(List<ResultColumn> columns) {}

    @Override
    public void acceptRows(Batch batch) {
      reply.addBatches(BatchCodec.encode(batch).toByteString());
    }
  }

  private final ClusterContext cluster;
  private final QueryExecutor localExecutor;
  private final TableOwnership ownership;

  public QueryForwarder(ClusterContext cluster, QueryExecutor localExecutor) {
    this.cluster = cluster;
    this.localExecutor = localExecutor;
    this.ownership = new TableOwnership(cluster);
  }

  public static void registerMethod(ClusterContext cluster, SessionManager sessions) {
    if (IS_ENABLED) {
      cluster
          .peerServer()
          .register(
              RUN_QUERY,
              request ->
                  CompletableFuture.supplyAsync(
                      () -> runQuery(sessions, request), Thread::startVirtualThread));
    }
  }

  @Override
  public List<String> explain(LogicalPlan plan, MetadataImage image) {
    return localExecutor.explain(plan, image);
  }

  @Override
  public QueryResult execute(LogicalPlan plan, MetadataImage image, QueryOptions options) {
    return findRemoteOwner(plan)
        .map(owner -> forwardQuery(owner, plan, options))
        .orElseGet(() -> localExecutor.execute(plan, image, options));
  }

  private Optional<String> findRemoteOwner(LogicalPlan plan) {
    if (!IS_ENABLED
        || !REQUEST.isBound()
        || !REQUEST.get().text().isQuery()
        || !REQUEST.get().parameters().isEmpty()) {
      return Optional.empty();
    }
    LogicalPlan node = plan;
    boolean reducesRows = false;
    for (; !node.getInputs().isEmpty(); node = node.getInputs().getFirst()) {
      reducesRows |= node instanceof LogicalPlan.Aggregate || node instanceof LogicalPlan.Sort;
    }
    return reducesRows && node instanceof LogicalPlan.Scan scan
        ? ownership.findRemoteOwner(scan.tableId())
        : Optional.empty();
  }

  private QueryResult forwardQuery(String owner, LogicalPlan plan, QueryOptions options) {
    OwnerQueryRequest.Builder request =
        OwnerQueryRequest.newBuilder().setUser(options.user()).setSql(REQUEST.get().text().sql());
    Optional.ofNullable(REQUEST.get().database()).ifPresent(request::setDatabase);
    Iterator<ByteString> batches =
        Futures.await(
                cluster.peerHealth().callPeer(owner, RUN_QUERY, request.build(), options.timeout()))
            .getBatchesList()
            .iterator();
    return new QueryResult() {
      @Override
      public @Nullable Batch nextBatch() {
        try {
          return batches.hasNext()
              ? BatchCodec.decode(ColumnBatch.parseFrom(batches.next()), plan.types())
              : null;
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public void cancel() {}

      @Override
      public List<String> describeExecution() {
        return List.of("Forwarded to " + owner);
      }

      @Override
      public void close() {}
    };
  }

  private static OwnerQueryReply runQuery(SessionManager sessions, OwnerQueryRequest request) {
    ReplySink sink = new ReplySink(OwnerQueryReply.newBuilder());
    try (SqlSession session =
        sessions.openSession(
            sessions.allocateConnectionId(), new Identity(request.getUser(), "peer"), () -> {})) {
      var _ =
          session.executeStatement(
              new StatementRequest(
                  SqlText.tokenize(request.getSql()),
                  Collections.emptyList(),
                  request.hasDatabase() ? request.getDatabase() : null),
              sink);
    }
    return sink.reply().build();
  }
}
