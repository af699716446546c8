package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeString;
import static io.yardmaster.statement.support.NodeSelector.RACK_PROPERTY;
import static io.yardmaster.statement.support.NodeSelector.ZONE_PROPERTY;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.FeatureLevelChange;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.Setting;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.sql.grammar.SqlParser.AddNodesContext;
import io.yardmaster.sql.grammar.SqlParser.CancelDrainContext;
import io.yardmaster.sql.grammar.SqlParser.ChangeCoordinatorsContext;
import io.yardmaster.sql.grammar.SqlParser.ChangeNodeAddressContext;
import io.yardmaster.sql.grammar.SqlParser.ClusterStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DecommissionNodesContext;
import io.yardmaster.sql.grammar.SqlParser.DiscardLostRowsContext;
import io.yardmaster.sql.grammar.SqlParser.DrainNodesContext;
import io.yardmaster.sql.grammar.SqlParser.DropNodesContext;
import io.yardmaster.sql.grammar.SqlParser.FinalizeCutOverContext;
import io.yardmaster.sql.grammar.SqlParser.ModifyNodesContext;
import io.yardmaster.sql.grammar.SqlParser.NodeSelectionContext;
import io.yardmaster.sql.grammar.SqlParser.RepairTableContext;
import io.yardmaster.sql.grammar.SqlParser.SetFeatureLevelContext;
import io.yardmaster.sql.grammar.SqlParser.StringListContext;
import io.yardmaster.sql.grammar.SqlParser.TransferMasterContext;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.NodeSelector;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** ALTER SYSTEM, CANCEL DECOMMISSION, CANCEL DRAIN, ADMIN REPAIR and ADMIN DISCARD. */
public final class ClusterStatements {
  private static final String DISABLE_QUERY_PROPERTY = "disable_query";
  private static final Setting<Duration> REPAIR_DELAY =
      Setting.ofDuration("POSTPONE REPAIR FOR", "", "How long dead nodes keep their replicas.");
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
          decommissionNodes(
              resolveNodes(decommission.nodeSelection()), decommission.cancel != null);
      case DrainNodesContext drain -> drainNodes(drain);
      case CancelDrainContext cancel ->
          context.executeCommand(
              createDrainCommand(resolveNodes(cancel.nodeSelection()), /* cancels= */ true));
      case ChangeNodeAddressContext change -> new NodeAddressChange(context).changeAddress(change);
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
    String disablesQuery = properties.remove(DISABLE_QUERY_PROPERTY);
    refuseOtherTags(properties);
    context.getImage().requireFeature(Feature.ZONES, "ALTER SYSTEM MODIFY BACKEND");
    Command.Builder change = Command.newBuilder().setModifyNodes(command);
    if (disablesQuery != null) {
      boolean drains =
          Setting.ofBoolean(DISABLE_QUERY_PROPERTY, false, "Drains the nodes.")
              .parseValue(disablesQuery);
      change =
          Command.newBuilder()
              .addSteps(change)
              .addSteps(createDrainCommand(command.getAddressesList(), /* cancels= */ !drains));
    }
    context.executeCommand(change);
  }

  private void drainNodes(DrainNodesContext statement) {
    Command.Builder command =
        createDrainCommand(resolveNodes(statement.nodeSelection()), /* cancels= */ false);
    if (statement.delay != null) {
      command
          .getDrainNodesBuilder()
          .setRepairDelayMillis(REPAIR_DELAY.parseValue(decodeString(statement.delay)).toMillis());
    }
    context.executeCommand(command);
  }

  private Command.Builder createDrainCommand(List<String> addresses, boolean cancels) {
    context.getImage().requireFeature(Feature.NODE_MAINTENANCE, "Draining a backend");
    return Command.newBuilder()
        .setDrainNodes(
            Command.DrainNodes.newBuilder().addAllAddresses(addresses).setCancel(cancels));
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

  private List<String> resolveNodes(StringListContext list) {
    return Lists.transform(
        new NodeSelector(context.getImage()).selectNodes(list), StorageNode::getAddress);
  }

  private List<String> resolveNodes(NodeSelectionContext selection) {
    return Lists.transform(
        new NodeSelector(context.getImage()).selectNodes(selection), StorageNode::getAddress);
  }

  private static String decodeAddress(Token literal) {
    return NodeSelector.normalizeAddress(decodeString(literal));
  }
}
