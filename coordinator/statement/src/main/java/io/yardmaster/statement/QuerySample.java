package io.yardmaster.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.statement.proto.ListSampledQueriesReply;
import io.yardmaster.statement.proto.ListSampledQueriesRequest;
import io.yardmaster.statement.proto.SampledQuery;
import io.yardmaster.statement.session.StatementContext;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A random sample of this coordinator's recent fast queries, which a starting peer replays.
 * Thread-safe, and never blocks.
 */
final class QuerySample {
  private static final RpcMethod<ListSampledQueriesRequest, ListSampledQueriesReply> LIST =
      new RpcMethod<>(
          "statement.list_sampled_queries",
          ListSampledQueriesRequest.parser(),
          ListSampledQueriesReply.parser(),
          PeerTrafficClass.BULK);

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_QUERY_DURATION = Duration.ofMillis(250);
  private static final int MAX_QUERY_BYTES = 4_096;
  private static final int CAPACITY = 2_048;

  private final ClusterContext cluster;
  private final AtomicReferenceArray<@Nullable SampledQuery> queries =
      new AtomicReferenceArray<>(CAPACITY);

  QuerySample(ClusterContext cluster) {
    this.cluster = cluster;
    cluster.peerServer().register(LIST, _ -> completedFuture(listLocalQueries()));
  }

  /** Considers a statement that has succeeded after {@code duration}. */
  void offerStatement(StatementContext context, Duration duration) {
    if (!context.getText().isQuery()
        || !context.getParameters().isEmpty()
        || duration.compareTo(MAX_QUERY_DURATION) > 0) {
      return;
    }
    SampledQuery query =
        SampledQuery.newBuilder()
            .setUser(context.getIdentity().user())
            .setDatabase(context.findCurrentDatabase().orElse(""))
            .setSql(context.getText().sql())
            .build();
    if (query.getSerializedSize() <= MAX_QUERY_BYTES) {
      queries.set(ThreadLocalRandom.current().nextInt(CAPACITY), query);
    }
  }

  /** Returns the samples of the peers that answer in time. The future never fails. */
  CompletableFuture<Queue<SampledQuery>> fetchPeerQueries() {
    Queue<SampledQuery> fetched = new ConcurrentLinkedQueue<>();

    return CompletableFuture.allOf(
            cluster.listLivePeerAddresses().stream()
                .map(
                    address ->
                        cluster
                            .peerClient()
                            .call(
                                address,
                                LIST,
                                ListSampledQueriesRequest.getDefaultInstance(),
                                PEER_TIMEOUT)
                            .thenAccept(reply -> fetched.addAll(reply.getQueriesList())))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> fetched);
  }

  private ListSampledQueriesReply listLocalQueries() {
    ListSampledQueriesReply.Builder reply = ListSampledQueriesReply.newBuilder();
    for (int index = 0; index < CAPACITY; index++) {
      SampledQuery query = queries.get(index);
      if (query != null) {
        reply.addQueries(query);
      }
    }
    return reply.build();
  }
}
