package io.yardmaster.server.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.statement.SessionManager;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves the console. Its files are public; its data, which quotes statements, needs ADMIN_PRIV.
 */
public final class ConsoleRoutes {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Returns an {@link Activity} as JSON. */
  private static final RpcMethod<Empty, StringValue> GET_ACTIVITY =
      new RpcMethod<>("console.activity", Empty.parser(), StringValue.parser());

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";

  private record LabelHistory(
      String state,
      long txnId,
      String table,
      long timeMillis,
      int partitionCount,
      String abortReason) {}

  private final ClusterContext cluster;
  private final SessionManager sessions;

  public ConsoleRoutes(ClusterContext cluster, SessionManager sessions) {
    this.cluster = cluster;
    this.sessions = sessions;
  }

  public void addRoutes(HttpRouter router, BasicAuthentication authentication) {
    cluster
        .peerServer()
        .register(
            GET_ACTIVITY,
            _ -> CompletableFuture.supplyAsync(this::encodeActivity, Thread::startVirtualThread));
    addFile(router, "/", "index.html", "text/html");
    addFile(router, "/console.css", "console.css", "text/css");
    addFile(router, "/console.js", "console.js", "text/javascript");
    router.addRoute("GET", "/console/overview", authentication.requireUser(this::getOverview));
    router.addRoute("GET", "/console/label", authentication.requireUser(this::getLabelHistory));
  }

  /** Takes no read barrier, because an operator needs it most when there is no master. */
  private CompletableFuture<HttpReply> getOverview(HttpCall call, Identity identity) {
    identity.checkGlobalPrivilege(cluster.metadata().getImage(), Privilege.ADMIN_PRIV);
    Map<String, Activity> activities = new ConcurrentHashMap<>();
    List<CompletableFuture<Boolean>> requests =
        cluster.health().getLiveCoordinators().stream()
            .map(CoordinatorStatus::getRpcAddress)
            .map(
                address ->
                    cluster
                        .peerClient()
                        .call(address, GET_ACTIVITY, Empty.getDefaultInstance(), PEER_TIMEOUT)
                        .thenAccept(reply -> activities.put(address, decodeActivity(reply)))
                        .handle((_, failure) -> failure == null))
            .toList();
    requests.forEach(CompletableFuture::join);
    return HttpReply.ofSuccess(Overview.collect(cluster, activities)).toFuture();
  }

  private CompletableFuture<HttpReply> getLabelHistory(HttpCall call, Identity identity) {
    return cluster
        .metadata()
        .awaitReadBarrier()
        .thenApplyAsync(
            image -> {
              identity.checkGlobalPrivilege(image, Privilege.ADMIN_PRIV);
              Database database =
                  image.catalog().getDatabase(call.findQueryParameter("database").orElse(""));
              TransactionStatus status =
                  cluster
                      .metadata()
                      .findLabel(database.id(), call.findQueryParameter("label").orElse(""))
                      .map(label -> cluster.metadata().getTransaction(label.getTxnId()))
                      .orElse(TransactionStatus.getDefaultInstance());
              return HttpReply.ofSuccess(
                  new LabelHistory(
                      status.getState().name(),
                      status.getTxnId(),
                      image
                          .catalog()
                          .findTable(status.getTableId())
                          .map(Table::name)
                          .orElse("(dropped)"),
                      status.getTimeMillis(),
                      status.getPartitionsCount(),
                      status.getAbortReason()));
            },
            Thread::startVirtualThread);
  }

  private StringValue encodeActivity() {
    return StringValue.of(
        JSON.valueToTree(Activity.collect(cluster.meterRegistry(), sessions.listSessions()))
            .toString());
  }

  private static Activity decodeActivity(StringValue reply) {
    try {
      return JSON.readValue(reply.getValue(), Activity.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void addFile(
      HttpRouter router, String path, String resourceName, String contentType) {
    try {
      HttpReply reply =
          HttpReply.ofBytes(
                  200,
                  contentType + "; charset=UTF-8",
                  Resources.toByteArray(Resources.getResource(ConsoleRoutes.class, resourceName)))
              .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
              .withHeader("cache-control", "no-cache");
      router.addRoute("GET", path, _ -> reply.toFuture());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
