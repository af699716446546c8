package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells the master that this coordinator is alive, and keeps the cluster status in its reply. */
public final class CoordinatorHeartbeat implements ClusterHealth {
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(5);

  private record View(
      ClusterStatus status,
      LongSet deadNodeIds,
      List<CoordinatorStatus> liveCoordinators,
      long epoch,
      long expiryNanos) {}

  private final CoordinatorStatus ownStatus;
  private final MasterChannel channel;
  private final MetadataJournal<?> journal;
  private final MetadataView metadata;
  private final BooleanSupplier isServing;
  private final MetadataDigester digester;
  private final EventLoop loop;
  private final NodeReachability reachability;
  private final LongSet reachedDeadNodeIds = new LongOpenHashSet();
  private volatile View view;

  private volatile String alert = "";
  private volatile String jobAlert = "";
  private int probeCount;

  public CoordinatorHeartbeat(
      Settings settings,
      MasterChannel channel,
      LocalMetadataView metadata,
      StallDetectingStorageClient storageClient,
      MetadataDigester digester,
      BooleanSupplier isServing) {
    this.isServing = isServing;
    this.channel = channel;
    this.digester = digester;
    this.metadata = metadata;
    journal = metadata.journal();
    loop = metadata.loop();
    ownStatus =
        CoordinatorStatus.newBuilder()
            .setName(settings.get(CoordinatorSettings.NAME))
            .setRpcAddress(settings.get(CoordinatorSettings.RPC_ADDRESS))
            .setMysqlAddress(settings.get(CoordinatorSettings.MYSQL_ADDRESS))
            .setHttpAddress(settings.get(CoordinatorSettings.HTTP_ADDRESS))
            .setAlive(true)
            .setMaxFeatureLevel(FeatureLevel.HIGHEST)
            .build();
    view =
        new View(
            ClusterStatus.getDefaultInstance(),
            LongSet.of(),
            List.of(ownStatus),
            /* epoch= */ 0,
            loop.nanoTime());
    reachability = new NodeReachability(metadata, storageClient, this::getStatus, loop);
  }

  public void start() {
    loop.execute(this::sendHeartbeat);
    reachability.start();
  }

  @Override
  public boolean isNodeAlive(long nodeId) {
    return !view.deadNodeIds().contains(nodeId);
  }

  @Override
  public List<CoordinatorStatus> getLiveCoordinators() {
    return view.liveCoordinators();
  }

  @Override
  public ClusterStatus getStatus() {
    return view.status();
  }

  @Override
  public long getStatusEpoch() {
    return isStatusCurrent() ? view.epoch() : 0;
  }

  @Override
  public boolean isStatusCurrent() {
    return loop.nanoTime() - view.expiryNanos() < 0;
  }

  @Override
  public List<String> getUnreachableNodes() {
    return reachability.getUnreachableAddresses();
  }

  @Override
  public boolean isIsolatedFromNodes() {
    return reachability.isIsolated();
  }

  @Override
  public JournalStatus getJournalStatus() {
    return journal.getStatus();
  }

  @Override
  public Membership getMembership() {
    return journal.getMembership();
  }

  @Override
  public void raiseAlert(String message) {
    alert = message;
  }

  @Override
  public void setJobAlert(String message) {
    jobAlert = message;
  }

  private void sendHeartbeat() {
    CoordinatorStatus.Builder request =
        ownStatus.toBuilder()
            .setJournalIndex(metadata.getImage().journalIndex())
            .setTimeMillis(loop.currentTimeMillis())
            .setReachesDeadNodes(!reachedDeadNodeIds.isEmpty())
            .setMissesLiveNodes(!getUnreachableNodes().isEmpty())
            .setReachesMajorities(reachability.reachesMajorities())
            .setServing(
                isServing.getAsBoolean()
                    && !isIsolatedFromNodes()
                    && MinimumFeatureLevel.isReached(metadata.getImage()));
    request.setAlert(describeAlerts());
    long epoch = metadata.getImage().epoch();
    digester.pollDigest().ifPresent(request::setDigest);
    channel
        .call(MasterMethods.HEARTBEAT, request.build(), TIMEOUT, TIMEOUT)
        .thenAcceptAsync(status -> updateView(status, epoch), loop)
        .whenComplete((_, _) -> loop.schedule(INTERVAL, this::sendHeartbeat));
  }

  private String describeAlerts() {
    List<String> addresses = getUnreachableNodes();
    String networkAlert =
        addresses.isEmpty()
            ? ""
            : "It cannot reach nodeCount=%d live backends, such as %s"
                .formatted(addresses.size(), addresses.getFirst());
    return Stream.of(networkAlert, jobAlert, alert)
        .filter(message -> !message.isEmpty())
        .collect(Collectors.joining("; "));
  }

  private void updateView(ClusterStatus status, long epoch) {
    digester
        .findDivergence(status.getCoordinatorsList(), journal.getMembership().voters())
        .ifPresent(journal::stopDivergedMember);
    long[] deadNodeIds =
        status.getNodesList().stream()
            .filter(node -> !node.getAlive())
            .mapToLong(NodeStatus::getNodeId)
            .toArray();
    Map<String, CoordinatorStatus> liveCoordinators =
        new TreeMap<>(Map.of(ownStatus.getRpcAddress(), ownStatus));
    for (CoordinatorStatus coordinator : status.getCoordinatorsList()) {
      if (coordinator.getAlive() && coordinator.getServing()) {
        liveCoordinators.put(coordinator.getRpcAddress(), coordinator);
      }
    }
    view =
        new View(
            status,
            new LongOpenHashSet(deadNodeIds),
            List.copyOf(liveCoordinators.values()),
            epoch,
            loop.nanoTime() + MAX_STATUS_AGE.toNanos());
    reachedDeadNodeIds.retainAll(view.deadNodeIds());
    if (deadNodeIds.length > 0) {
      probeNode(deadNodeIds[Math.floorMod(probeCount++, deadNodeIds.length)]);
    }
  }

  /** Finds out whether the nodes are down, or only cut off from the master. */
  private void probeNode(long nodeId) {
    MetadataImage image = metadata.getImage();
    if (!image.nodes().containsKey(nodeId)) {
      return;
    }
    var _ =
        reachability
            .sendProbe(image, nodeId)
            .whenCompleteAsync(
                (reply, failure) -> {
                  if (failure == null
                      && reply.getStatus() == Status.OK
                      && reply.getEpoch() <= image.epoch()) {
                    reachedDeadNodeIds.add(nodeId);
                  } else {
                    reachedDeadNodeIds.remove(nodeId);
                  }
                },
                loop);
  }
}
