package io.yardmaster.statement.support;

import com.google.protobuf.MessageLite;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.metadata.Feature;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The answers of the coordinators to one listing.
 *
 * @param missingCoordinators the names of those that are dead, late or were not asked
 */
public record PeerReplies<R extends MessageLite>(
    List<R> replies, List<String> missingCoordinators) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** About the size of a coordinator's largest reply. */
  private static final long REPLY_BYTES = 2 << 20;

  private static final long HEAP_BYTES_PER_SERIALIZED_BYTE = 3;

  /**
   * Calls this coordinator and, from {@link Feature#CLUSTER_ACTIVITY}, its live peers. The future
   * never fails.
   */
  public static <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<PeerReplies<R>> callCoordinators(
          ClusterContext cluster, RpcMethod<Q, R> method, Q request) {
    String ownAddress = cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
    List<String> addresses = new ArrayList<>(List.of(ownAddress));
    if (cluster.metadata().getImage().supports(Feature.CLUSTER_ACTIVITY)) {
      addresses.addAll(cluster.listLivePeerAddresses());
    }
    Map<String, CompletableFuture<R>> calls = new LinkedHashMap<>();
    addresses.forEach(
        address ->
            calls.put(address, cluster.peerClient().call(address, method, request, TIMEOUT)));
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              calls.values().removeIf(CompletableFuture::isCompletedExceptionally);
              return new PeerReplies<>(
                  calls.values().stream().map(CompletableFuture::resultNow).toList(),
                  cluster.health().getStatus().getCoordinatorsList().stream()
                      .filter(member -> !calls.containsKey(member.getRpcAddress()))
                      .map(PeerReplies::getName)
                      .toList());
            });
  }

  /**
   * Starts {@code calls} once their replies fit the memory, and warns of missing coordinators. An
   * administrator does not wait for memory, in order to find the statements that hold it.
   */
  public static <R extends MessageLite> List<R> awaitReplies(
      StatementContext context, Supplier<CompletableFuture<PeerReplies<R>>> calls) {
    Supplier<PeerReplies<R>> fetch = () -> context.awaitResult(calls.get());
    PeerReplies<R> result =
        context.getIdentity().hasGlobalPrivilege(context.getImage(), Privilege.ADMIN_PRIV)
            ? fetch.get()
            : context
                .getParseTreeMemory()
                .fetchReserved(
                    REPLY_BYTES * (1 + context.getCluster().listLivePeerAddresses().size()),
                    fetch,
                    PeerReplies::estimateHeapBytes);
    if (!result.missingCoordinators().isEmpty()) {
      context.addWarning(
          "The listing omits coordinators that did not answer, or are not asked below feature level %d: %s"
              .formatted(
                  Feature.CLUSTER_ACTIVITY.getLevel(),
                  String.join(", ", result.missingCoordinators())));
    }
    return result.replies();
  }

  private long estimateHeapBytes() {
    return HEAP_BYTES_PER_SERIALIZED_BYTE
        * replies.stream().mapToLong(MessageLite::getSerializedSize).sum();
  }

  private static String getName(CoordinatorStatus member) {
    return member.getName().isEmpty() ? member.getRpcAddress() : member.getName();
  }
}
