package io.yardmaster.server.load;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.yardmaster.cluster.ClusterHealth;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.Futures;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.statement.security.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What connectors ask before they load: addresses and schemas. */
public record ConnectorRoutes(MetadataView metadata, ClusterHealth health) {
  private static final Splitter TYPE_NAME_SPLITTER = Splitter.on('(');

  void addRoutes(HttpRouter router, BasicAuthentication authentication) {

    router.addRoute(
        "GET", "/api/backends", authentication.requireUser((_, _) -> listBackends().toFuture()));
    router.addRoute(
        "GET",
        "/rest/v2/manager/node/frontends",
        authentication.requireUser((_, _) -> listFrontends().toFuture()));
    // Vector's health check.
    router.addRoute("GET", "/api/bootstrap", _ -> HttpReply.ofSuccess(Map.of()).toFuture());
    HttpRoute schema =
        authentication.requireUser(
            (call, identity) -> describeSchema(getTable(call, identity)).toFuture());
    router.addRoute("GET", "/api/{db}/{table}/_schema", schema);
    router.addRoute("GET", "/api/internal/{db}/{table}/_schema", schema);
    router.addRoute(
        "POST",
        "/api/{db}/{table}/_query_plan",
        authentication.requireUser((_, _) -> refuseRead().toFuture()));
    // Every table can add and drop value columns without a rewrite (R5).
    router.addRoute(
        "GET",
        "/api/enable_light_schema_change/{db}/{table}",
        authentication.requireUser(
            (call, identity) -> HttpReply.ofSuccess(getTable(call, identity).name()).toFuture()));
  }

  /** Returns the address at which a client reaches a port that may be bound to all interfaces. */
  public static HostAndPort getReachableAddress(String listenAddress, String rpcAddress) {
    HostAndPort address = HostAndPort.fromString(listenAddress);
    return InetAddresses.isInetAddress(address.getHost())
            && InetAddresses.forString(address.getHost()).isAnyLocalAddress()
        ? HostAndPort.fromParts(HostAndPort.fromString(rpcAddress).getHost(), address.getPort())
        : address;
  }

  /** Connectors send their loads to these addresses, so they are the coordinators'. */
  private HttpReply listBackends() {
    List<Map<String, Object>> backends = new ArrayList<>();
    for (CoordinatorStatus coordinator : health.getLiveCoordinators()) {
      HostAndPort http =
          getReachableAddress(coordinator.getHttpAddress(), coordinator.getRpcAddress());
      backends.add(
          ImmutableMap.of("ip", http.getHost(), "http_port", http.getPort(), "is_alive", true));
    }
    return HttpReply.ofSuccess(Map.of("backends", backends));
  }

  private HttpReply listFrontends() {
    List<List<String>> rows = new ArrayList<>();
    for (CoordinatorStatus coordinator : health.getLiveCoordinators()) {
      HostAndPort http =
          getReachableAddress(coordinator.getHttpAddress(), coordinator.getRpcAddress());
      int queryPort = HostAndPort.fromString(coordinator.getMysqlAddress()).getPort();
      rows.add(
          List.of(
              http.getHost(), String.valueOf(http.getPort()), String.valueOf(queryPort), "true"));
    }
    return HttpReply.ofSuccess(
        ImmutableMap.of(
            "columnNames", List.of("Host", "HttpPort", "QueryPort", "Alive"), "rows", rows));
  }

  /** Connectors report the field exception, but not the body of an HTTP error. */
  private static HttpReply refuseRead() {
    return HttpReply.ofSuccess(
        ImmutableMap.of(
            "status",
            501,
            "exception",
            "Connectors cannot read from Yardmaster's storage nodes; read through JDBC on the MySQL port"));
  }

  private Table getTable(HttpCall call, Identity identity) {
    MetadataImage image = Futures.await(metadata.awaitReadBarrier());
    identity.checkCanSee(image, call.getPathParameter("db"), call.getPathParameter("table"));
    return image.catalog().getTable(call.getPathParameter("db"), call.getPathParameter("table"));
  }

  private static HttpReply describeSchema(Table table) {
    KeyModel model = table.definition().getKeyModel();
    return HttpReply.ofSuccess(
        ImmutableMap.of(
            "status",
            200,
            "keysType",
            model == KeyModel.UNIQUE
                ? "UNIQUE_KEYS"
                : model == KeyModel.AGGREGATE ? "AGG_KEYS" : "DUP_KEYS",
            "properties",
            table.definition().getColumnsList().stream()
                .filter(column -> !column.getHidden())
                .map(ConnectorRoutes::describeColumn)
                .toList()));
  }

  private static Map<String, Object> describeColumn(ColumnDefinition definition) {
    Column column = definition.getColumn();
    DataType type = column.getType();
    String typeName = TYPE_NAME_SPLITTER.splitToList(definition.getDeclaredType()).getFirst();
    return ImmutableMap.of(
        "name",
        definition.getName(),
        "type",
        typeName.equals("text") ? "STRING" : Ascii.toUpperCase(typeName),
        "comment",
        definition.getComment(),
        "precision",
        type.getPrecision(),
        "scale",
        type.getKind() == TypeKind.DATETIME ? definition.getDatetimePrecision() : type.getScale(),
        "aggregation_type",
        column.getAggregation() == Aggregation.NO_AGGREGATION
            ? ""
            : column.getAggregation().name());
  }
}
