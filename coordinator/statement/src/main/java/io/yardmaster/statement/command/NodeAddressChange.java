package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeString;

import com.google.common.net.HostAndPort;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Request;
import io.yardmaster.rpc.TrafficClass;
import io.yardmaster.sql.grammar.SqlParser.ChangeNodeAddressContext;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.NodeSelector;
import java.time.Duration;
import java.util.Optional;

/**
 * ALTER SYSTEM MODIFY BACKEND ... HOSTNAME. A node is its data directory (S3), so the process at
 * the new address must have that directory, and no other process may serve a copy of it.
 */
record NodeAddressChange(StatementContext context) {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  void changeAddress(ChangeNodeAddressContext statement) {
    MetadataImage image = context.getImage();
    image.requireFeature(Feature.NODE_MAINTENANCE, "Changing a backend's address");
    StorageNode node = new NodeSelector(image).selectNode(statement.node);
    String newAddress = resolveAddress(decodeString(statement.stop), node);
    if (newAddress.equals(node.getAddress())) {
      return;
    }
    NodeInfo info =
        probeAddress(newAddress, node)
            .orElseThrow(
                () ->
                    createRefusal(
                        node, newAddress, "no storage node answers there. Start it first"));
    if (!hasIdentity(info, node)) {
      throw createRefusal(
          node,
          newAddress,
          "the process there has another data directory, with cluster_id=%d and node_id=%d"
              .formatted(info.getClusterId(), info.getNodeId()));
    }
    checkFormerAddress(node, newAddress, info);
    context.executeCommand(
        Command.newBuilder()
            .setChangeNodeAddress(
                Command.ChangeNodeAddress.newBuilder()
                    .setNodeId(node.getId())
                    .setNewAddress(newAddress)
                    .setStoreId(info.getStoreId())
                    .setIncarnationId(info.getIncarnationId())));
  }

  private void checkFormerAddress(StorageNode node, String newAddress, NodeInfo newProcess) {
    NodeInfo formerProcess = probeAddress(node.getAddress(), node).orElse(null);
    if (formerProcess == null) {
      return;
    }
    if (hasIdentity(formerProcess, node)
        && !formerProcess.getIncarnationId().equals(newProcess.getIncarnationId())) {
      throw createRefusal(
          node,
          newAddress,
          "the process there has a copy of its data directory, and the original still runs. Stop the original first");
    }
    // That backend would get the former address, and take the empty directory for its replaced
    // disk.
    if (formerProcess.getNodeId() == 0
        && context.getImage().nodes().values().stream()
            .anyMatch(other -> other.getAddress().equals(newAddress))) {
      throw createRefusal(
          node, newAddress, "another backend has that address. Change or drop that backend first");
    }
  }

  /** A node that an adoption has not reached has no store_id yet. */
  private boolean hasIdentity(NodeInfo info, StorageNode node) {
    return info.getClusterId() == context.getImage().cluster().getClusterId()
        && info.getNodeId() == node.getId()
        && (node.getStoreId().isEmpty() || info.getStoreId().equals(node.getStoreId()));
  }

  /** A heartbeat that quotes no process changes nothing, and any reply describes the node (H3). */
  private Optional<NodeInfo> probeAddress(String address, StorageNode node) {
    MetadataImage image = context.getImage();
    Request request =
        image
            .newRequest(node.getId())
            .setHeartbeat(
                HeartbeatRequest.newBuilder().setMasterAddress(image.cluster().getMasterAddress()))
            .build();
    return context.awaitResult(
        context
            .getCluster()
            .storageClient()
            .call(address, TrafficClass.PROBE, request, PROBE_TIMEOUT)
            .handle(
                (reply, failure) ->
                    failure == null && reply.getHeartbeat().hasNodeInfo()
                        ? Optional.of(reply.getHeartbeat().getNodeInfo())
                        : Optional.empty()));
  }

  /** As in Doris, a host alone keeps the port. */
  private static String resolveAddress(String text, StorageNode node) {
    String host = text.strip();
    return NodeSelector.normalizeAddress(
        host.contains(":") && !host.endsWith("]")
            ? host
            : host + ":" + HostAndPort.fromString(node.getAddress()).getPort());
  }

  private static YardmasterException createRefusal(
      StorageNode node, String newAddress, String reason) {
    return new YardmasterException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot move backend '%s' to '%s': %s".formatted(node.getAddress(), newAddress, reason));
  }
}
