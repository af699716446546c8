package io.yardmaster.cluster;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.ownership.OwnerCandidates;
import io.yardmaster.cluster.ownership.OwnerExchange;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.ScannedRows;
import io.yardmaster.cluster.topology.NodeProber;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.FeatureLevel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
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
      List<CoordinatorStatus> liveCoordinators,
      List<CoordinatorStatus> ownerCandidates,
      long epoch,
      long expiryNanos) {}

  private final CoordinatorStatus ownStatus;
  private final MasterChannel channel;
  private final MetadataJournal<?> journal;
  private final MetadataView metadata;
  private final BooleanSupplier isServing;
  private final MetadataDigester digester;
  private final EventLoop loop;
  private final Topology topology;
  private final NodeProber prober;
  private final Set<String> failedPeerAddresses = ConcurrentHashMap.newKeySet();
  private final OwnerExchange ownerExchange = new OwnerExchange();
  private final OwnerCandidates ownerCandidates = new OwnerCandidates();
  private volatile View view;

  private volatile String alert = "";
  private volatile String jobAlert = "";

  public CoordinatorHeartbeat(
      Settings settings,
      MasterChannel channel,
      LocalMetadataView metadata,
      Topology topology,
      NodeProber prober,
      MetadataDigester digester,
      BooleanSupplier isServing) {
    this.isServing = isServing;
    this.channel = channel;
    this.digester = digester;
    this.metadata = metadata;
    this.topology = topology;
    this.prober = prober;
    journal = metadata.journal();
    loop = metadata.loop();
    ownStatus =
        CoordinatorStatus.newBuilder()
            .setName(settings.get(CoordinatorSettings.NAME))
            .setZone(settings.get(CoordinatorSettings.ZONE))
            .setRpcAddress(settings.get(CoordinatorSettings.RPC_ADDRESS))
            .setMysqlAddress(settings.get(CoordinatorSettings.MYSQL_ADDRESS))
            .setHttpAddress(settings.get(CoordinatorSettings.HTTP_ADDRESS))
            .setAlive(true)
            .setMaxFeatureLevel(FeatureLevel.HIGHEST)
            .build();
    view =
        new View(
            ClusterStatus.getDefaultInstance(),
            List.of(ownStatus),
            List.of(ownStatus),
            /* epoch= */ 0,
            loop.nanoTime());
  }

  public void start() {
    loop.execute(this::sendHeartbeat);
  }

  /** Returns this coordinator and the other {@link OwnerCandidates}, ordered by RPC address. */
  public List<CoordinatorStatus> getOwnerCandidates() {
    return view.ownerCandidates();
  }

  public OwnerExchange getOwnerExchange() {
    return ownerExchange;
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

  @Override
  public void reportFailedProbe(String address) {
    failedPeerAddresses.add(address);
  }

  private void sendHeartbeat() {
    CoordinatorStatus.Builder request =
        ownStatus.toBuilder()
            .setJournalIndex(metadata.getImage().journalIndex())
            .setTimeMillis(loop.currentTimeMillis())
            .setServing(
                isServing.getAsBoolean()
                    && !topology.isIsolated()
                    && MinimumFeatureLevel.isReached(metadata.getImage()));
    prober.reportReachability(request);
    request.setAlert(describeAlerts());
    List<ScannedRows> scans = topology.getScanMeter().pollScannedRows();
    if (metadata.getImage().supports(Feature.PARTITION_HEAT)) {
      request.addAllScans(scans);
    }
    List<String> failedAddresses = failedPeerAddresses.stream().sorted().toList();
    failedAddresses.forEach(failedPeerAddresses::remove);
    if (metadata.getImage().supports(Feature.SUSPENDED_OWNERS)) {
      request.addAllFailedPeerAddresses(failedAddresses);
    }
    if (metadata.getImage().supports(Feature.OWNER_ASSIGNMENTS)) {
      ownerExchange.fillHeartbeat(request);
    }
    long epoch = metadata.getImage().epoch();
    digester.pollDigest().ifPresent(request::setDigest);
    channel
        .call(MasterMethods.HEARTBEAT, request.build(), TIMEOUT, TIMEOUT)
        .thenAcceptAsync(status -> updateView(status, epoch), loop)
        .whenComplete((_, _) -> loop.schedule(INTERVAL, this::sendHeartbeat));
  }

  private String describeAlerts() {
    List<String> addresses = topology.getUnreachableAddresses();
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
    List<CoordinatorStatus> members = status.getCoordinatorsList();
    view =
        new View(
            status,
            addOwnStatus(
                Iterables.filter(members, member -> member.getAlive() && member.getServing())),
            addOwnStatus(ownerCandidates.updateCandidates(members, loop.nanoTime())),
            epoch,
            loop.nanoTime() + MAX_STATUS_AGE.toNanos());
    prober.updateStatus(status, ownStatus.getZone());
    ownerExchange.updatePlan(status);
  }

  private List<CoordinatorStatus> addOwnStatus(Iterable<CoordinatorStatus> coordinators) {
    Map<String, CoordinatorStatus> statuses =
        new TreeMap<>(Map.of(ownStatus.getRpcAddress(), ownStatus));
    coordinators.forEach(coordinator -> statuses.put(coordinator.getRpcAddress(), coordinator));
    return List.copyOf(statuses.values());
  }
}
