package io.yardmaster.server.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.Futures;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.routineload.RoutineLoadService;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.statement.SessionManager;
import io.yardmaster.statement.diagnostics.TrafficCounters;
import io.yardmaster.statement.proto.Incident;
import io.yardmaster.statement.proto.ListIncidentsRequest;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Serves the console. Its files are public; its data, which quotes statements, needs ADMIN_PRIV.
 */
public final class ConsoleRoutes {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Returns an {@link Activity} as JSON. */
  private static final RpcMethod<Empty, StringValue> GET_ACTIVITY =
      new RpcMethod<>("console.activity", Empty.parser(), StringValue.parser());

  /** Returns {@link TrafficCounters.Totals} as JSON. */
  private static final RpcMethod<Empty, StringValue> GET_TRAFFIC =
      new RpcMethod<>("console.traffic", Empty.parser(), StringValue.parser());

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_ANALYZED_TABLE_COUNT = 50;
  private static final int MAX_FAILED_LOAD_COUNT = 8;
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";

  private final ClusterContext cluster;
  private final SessionManager sessions;
  private final TableSummaries tables = new TableSummaries();
  private final RoutineLoadService routineLoads;
  private final AnalysisCollector analyses;

  public ConsoleRoutes(
      ClusterContext cluster, SessionManager sessions, RoutineLoadService routineLoads) {
    this.routineLoads = routineLoads;
    this.cluster = cluster;
    this.sessions = sessions;
    this.analyses = new AnalysisCollector(cluster);
  }

  public void addRoutes(HttpRouter router, BasicAuthentication authentication) {
    registerMethod(
        GET_ACTIVITY, () -> Activity.collect(cluster.meterRegistry(), sessions.listSessions()));
    registerMethod(GET_TRAFFIC, sessions.getDiagnostics().traffic()::getTotals);
    addFile(router, "/", "index.html", "text/html");
    addFile(router, "/console.css", "console.css", "text/css");
    for (String script : List.of("console.js", "analysis.js", "page.js")) {
      addFile(router, "/" + script, script, "text/javascript");
    }
    router.addRoute("GET", "/console/overview", authentication.requireUser(this::getOverview));
    router.addRoute("GET", "/console/analysis", authentication.requireUser(this::getAnalysis));
    router.addRoute("GET", "/console/label", authentication.requireUser(this::getLabelHistory));
  }

  /**
   * Answers even if its read barrier fails, because an operator needs it most when there is no
   * master.
   */
  private CompletableFuture<HttpReply> getOverview(HttpCall call, Identity identity) {
    identity.checkGlobalPrivilege(cluster.metadata().getImage(), Privilege.ADMIN_PRIV);
    CompletableFuture<Boolean> barrier =
        cluster
            .metadata()
            .awaitCatchUp()
            .handle((_, failure) -> failure == null)
            .completeOnTimeout(false, PEER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    var routineLoadRows =
        CompletableFuture.supplyAsync(
            () -> RoutineLoadRow.collect(cluster.metadata().getImage(), routineLoads),
            Thread::startVirtualThread);
    var activities = callCoordinators(GET_ACTIVITY, Activity.class);
    CompletableFuture<Map<String, TrafficCounters.Totals>> traffic =
        callCoordinators(GET_TRAFFIC, TrafficCounters.Totals.class);
    List<Incident> failedLoads =
        sessions
            .getDiagnostics()
            .incidents()
            .listIncidents(
                ListIncidentsRequest.newBuilder().setMaxCount(MAX_FAILED_LOAD_COUNT).build())
            .join()
            .getIncidentsList();
    return HttpReply.ofSuccess(
            Overview.collect(
                cluster,
                tables,
                barrier.join(),
                activities.join(),
                traffic.join(),
                Lists.transform(failedLoads, FailedLoad::fromIncident),
                routineLoadRows.join()))
        .toFuture();
  }

  /** The parameter {@code tables} has the ids of the tables that the page shows. */
  private CompletableFuture<HttpReply> getAnalysis(HttpCall call, Identity identity) {
    identity.checkGlobalPrivilege(cluster.metadata().getImage(), Privilege.ADMIN_PRIV);
    List<Long> tableIds =
        Splitter.on(',')
            .splitToStream(call.findQueryParameter("tables").orElse(""))
            .flatMap(text -> Stream.ofNullable(Longs.tryParse(text)))
            .limit(MAX_ANALYZED_TABLE_COUNT)
            .toList();
    return HttpReply.ofSuccess(analyses.collectAnalysis(tableIds)).toFuture();
  }

  private CompletableFuture<HttpReply> getLabelHistory(HttpCall call, Identity identity) {
    MetadataImage image = Futures.await(cluster.metadata().awaitReadBarrier());
    identity.checkGlobalPrivilege(image, Privilege.ADMIN_PRIV);
    Database database = image.catalog().getDatabase(call.findQueryParameter("database").orElse(""));
    String label = call.findQueryParameter("label").orElse("").strip();
    return HttpReply.ofSuccess(
            LabelHistory.collect(
                cluster.metadata(), sessions.getDiagnostics().incidents(), database, label))
        .toFuture();
  }

  private void registerMethod(RpcMethod<Empty, StringValue> method, Supplier<Object> handler) {
    cluster
        .peerServer()
        .register(
            method,
            _ ->
                CompletableFuture.supplyAsync(
                    () -> StringValue.of(JSON.valueToTree(handler.get()).toString()),
                    Thread::startVirtualThread));
  }

  /** Returns the replies by RPC address, without the coordinators that did not answer. */
  private <T> CompletableFuture<Map<String, T>> callCoordinators(
      RpcMethod<Empty, StringValue> method, Class<T> replyType) {
    Map<String, T> replies = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            cluster.health().getLiveCoordinators().stream()
                .map(CoordinatorStatus::getRpcAddress)
                .map(
                    address ->
                        cluster
                            .peerClient()
                            .call(address, method, Empty.getDefaultInstance(), PEER_TIMEOUT)
                            .thenAccept(
                                reply -> replies.put(address, decodeReply(reply, replyType))))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> replies);
  }

  private static <T> T decodeReply(StringValue reply, Class<T> type) {
    try {
      return JSON.readValue(reply.getValue(), type);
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
