package io.yardmaster.statement.command;

import static com.google.common.base.Preconditions.checkArgument;
import static io.yardmaster.sql.Syntax.decodeString;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.FeatureLevelChange;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.sql.grammar.SqlParser.AddNodesContext;
import io.yardmaster.sql.grammar.SqlParser.ChangeCoordinatorsContext;
import io.yardmaster.sql.grammar.SqlParser.ClusterStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DecommissionNodesContext;
import io.yardmaster.sql.grammar.SqlParser.DecommissionZoneContext;
import io.yardmaster.sql.grammar.SqlParser.DiscardLostRowsContext;
import io.yardmaster.sql.grammar.SqlParser.DropNodesContext;
import io.yardmaster.sql.grammar.SqlParser.FinalizeCutOverContext;
import io.yardmaster.sql.grammar.SqlParser.ModifyNodesContext;
import io.yardmaster.sql.grammar.SqlParser.RepairTableContext;
import io.yardmaster.sql.grammar.SqlParser.SetFeatureLevelContext;
import io.yardmaster.sql.grammar.SqlParser.StringListContext;
import io.yardmaster.sql.grammar.SqlParser.TransferMasterContext;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;

/** ALTER SYSTEM, CANCEL DECOMMISSION, ADMIN REPAIR and ADMIN DISCARD. */
public final class ClusterStatements {
  private static final String RACK_PROPERTY = "tag.rack";
  private static final String ZONE_PROPERTY = "tag.zone";
  private static final Pattern ZONE_NAME = Pattern.compile("[\\w.-]{0,64}");

  private final StatementContext context;

  public ClusterStatements(StatementContext context) {
    this.context = context;
  }

  public void executeStatement(ClusterStatementContext statement) {
    if (statement instanceof ChangeCoordinatorsContext) {
      context.pinImageAtAnyFeatureLevel();
    }
    context.checkGlobalPrivilege(
        statement instanceof RepairTableContext || statement instanceof DiscardLostRowsContext
            ? Privilege.ADMIN_PRIV
            : Privilege.NODE_PRIV);
    switch (statement) {
      case AddNodesContext add -> addNodes(add);
      case ModifyNodesContext modify -> modifyNodes(modify);
      case DropNodesContext drop ->
          context.executeCommand(
              Command.newBuilder()
                  .setDropNodes(
                      Command.DropNodes.newBuilder()
                          .addAllAddresses(resolveNodes(drop.stringList()))));
      case DecommissionNodesContext decommission ->
          decommissionNodes(resolveNodes(decommission.stringList()), decommission.cancel != null);
      case DecommissionZoneContext decommission ->
          decommissionNodes(
              resolveZone(decodeString(decommission.stop)), decommission.cancel != null);
      case FinalizeCutOverContext _ ->
          context.executeCommand(
              Command.newBuilder()
                  .setFinalizeCutOver(Command.FinalizeCutOver.getDefaultInstance()));

      case SetFeatureLevelContext set ->
          setFeatureLevel(Ints.saturatedCast(Clauses.decodeLong(set.stop)));
      default ->
          Futures.await(
              context
                  .getCluster()
                  .master()
                  .executeAdminRequest(createAdminRequest(statement).build()));
    }
  }

  /** The master checks the members too, but one of an earlier release calls the level invalid. */
  private void setFeatureLevel(int level) {
    ClusterContext cluster = context.getCluster();
    if (FeatureLevelChange.isRequired(
        context.getImage(), level, cluster.health().getStatus().getCoordinatorsList())) {
      Futures.await(
          cluster
              .master()
              .executeAdminRequest(AdminRequest.newBuilder().setFeatureLevel(level).build()));
    }
  }

  private AdminRequest.Builder createAdminRequest(ClusterStatementContext statement) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    return switch (statement) {
      case RepairTableContext repair ->
          request.setRepairTableId(
              context
                  .getTable(Privilege.ADMIN_PRIV, context.resolveTableName(repair.qualifiedName()))
                  .id());
      case DiscardLostRowsContext discard ->
          request.setDiscardLostRowsTxnId(Clauses.decodeLong(discard.stop));

      case TransferMasterContext transfer ->
          request.setTransferMaster(
              transfer.STRING_LITERAL() == null ? "" : decodeAddress(transfer.stop));
      case ChangeCoordinatorsContext change when change.drop != null ->
          request
              .setRemoveCoordinator(decodeAddress(change.stop))
              .setObserverOnly(change.observer != null);
      case ChangeCoordinatorsContext change when change.observer != null ->
          request.setAddObserver(decodeAddress(change.stop));
      case ChangeCoordinatorsContext change -> request.setAddVoter(decodeAddress(change.stop));
      default ->
          throw new IllegalArgumentException(
              "No admin request for statement=" + statement.getClass().getSimpleName());
    };
  }

  private void addNodes(AddNodesContext statement) {
    Map<String, String> properties = Clauses.decodeProperties(statement.propertiesClause());
    String rack = requireNonNullElse(properties.remove(RACK_PROPERTY), "");
    String zone = removeZone(properties).orElse("");
    refuseOtherTags(properties);
    List<String> addresses =
        statement.stringList().STRING_LITERAL().stream()
            .map(literal -> decodeAddress(literal.getSymbol()))
            .toList();
    context.executeCommand(
        Command.newBuilder()
            .setAddNodes(
                Command.AddNodes.newBuilder()
                    .addAllAddresses(addresses)
                    .setRack(rack)
                    .setZone(zone)));
  }

  private void modifyNodes(ModifyNodesContext statement) {
    Map<String, String> properties = Clauses.decodePropertyList(statement.propertyList());
    Command.ModifyNodes.Builder command =
        Command.ModifyNodes.newBuilder().addAllAddresses(resolveNodes(statement.stringList()));
    Optional.ofNullable(properties.remove(RACK_PROPERTY)).ifPresent(command::setRack);
    removeZone(properties).ifPresent(command::setZone);
    refuseOtherTags(properties);
    context.getImage().requireFeature(Feature.ZONES, "ALTER SYSTEM MODIFY BACKEND");
    context.executeCommand(Command.newBuilder().setModifyNodes(command));
  }

  /** A master of an earlier release would ignore the zone, so the level is checked here too. */
  private Optional<String> removeZone(Map<String, String> properties) {
    String zone = properties.remove(ZONE_PROPERTY);
    if (zone == null) {
      return Optional.empty();
    }
    context.getImage().requireFeature(Feature.ZONES, ZONE_PROPERTY);
    if (!ZONE_NAME.matcher(zone).matches()) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid %s='%s': expected up to 64 letters, digits, '_', '.' or '-'"
              .formatted(ZONE_PROPERTY, zone));
    }
    return Optional.of(zone);
  }

  private static void refuseOtherTags(Map<String, String> properties) {
    properties.remove("tag.location", "default");
    Clauses.refuseProperties(properties);
  }

  private void decommissionNodes(List<String> addresses, boolean cancels) {
    context.executeCommand(
        Command.newBuilder()
            .setDecommissionNodes(
                Command.DecommissionNodes.newBuilder()
                    .addAllAddresses(addresses)
                    .setCancel(cancels)));
  }

  private List<String> resolveZone(String zone) {
    List<String> addresses =
        context.getImage().nodes().values().stream()
            .filter(node -> !zone.isEmpty() && node.getZone().equals(zone))
            .map(StorageNode::getAddress)
            .toList();
    if (addresses.isEmpty()) {
      throw new YardmasterException(
          ErrorCode.OBJECT_NOT_FOUND, "No backend has %s='%s'".formatted(ZONE_PROPERTY, zone));
    }
    return addresses;
  }

  /** A node is named by its address or by its id. */
  private List<String> resolveNodes(StringListContext list) {
    return list.STRING_LITERAL().stream()
        .map(TerminalNode::getSymbol)
        .map(
            literal -> {
              Long nodeId = Longs.tryParse(decodeString(literal));
              return nodeId == null
                  ? decodeAddress(literal)
                  : context.getImage().getNode(nodeId).getAddress();
            })
        .toList();
  }

  private static String decodeAddress(Token literal) {
    String text = decodeString(literal).strip();
    try {
      HostAndPort address = HostAndPort.fromString(text).requireBracketsForIPv6();
      checkArgument(
          address.getPortOrDefault(0) > 0 && address.getHost().matches("[\\w.:-]{1,253}"));
      return address.toString();
    } catch (IllegalArgumentException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid address '%s': expected host:port".formatted(text),
          e);
    }
  }
}
