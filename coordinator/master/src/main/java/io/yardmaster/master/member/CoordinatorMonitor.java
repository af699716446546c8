package io.yardmaster.master.member;

import io.yardmaster.cluster.proto.AdminReply;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.MetadataDigest;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.IdBlock;
import io.yardmaster.metadata.proto.JournalRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the coordinators, closes the id blocks of silent ones, and changes who votes and leads.
 */
public final class CoordinatorMonitor {
  private static final Logger logger = LoggerFactory.getLogger(CoordinatorMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration LIVENESS_TIMEOUT = Duration.ofMillis(1500);

  /** Outlasts the moment at which another coordinator is first to see restarted nodes. */
  private static final int CHECKS_UNTIL_HANDOVER = 3;

  /** While most nodes answer, a short network fault is not worth an election. */
  private static final int CHECKS_UNTIL_MINORITY_HANDOVER = 20;

  private record Heartbeat(CoordinatorStatus status, long receivedNanos) {}

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final MetadataJournal<?> journal;
  private final String ownAddress;
  private final Duration idBlockTimeout;
  private final long startNanos;
  private final Map<String, Heartbeat> heartbeats = new TreeMap<>();
  private final FlapDetector flaps = new FlapDetector();
  private int isolatedCheckCount;

  public CoordinatorMonitor(MasterContext masterContext, NodeMonitor nodes) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    journal = masterContext.getEnvironment().journal();
    ownAddress = masterContext.getSetting(CoordinatorSettings.RPC_ADDRESS);
    idBlockTimeout = masterContext.getSetting(MasterSettings.ID_BLOCK_TIMEOUT);
    startNanos = masterContext.nanoTime();
  }

  public void start() {
    masterContext.scheduleRepeatedly(CHECK_INTERVAL, this::closeIdBlocksOfExpiredCoordinators);
    masterContext.scheduleRepeatedly(CHECK_INTERVAL, this::handOverIfIsolated);
  }

  public void recordHeartbeat(CoordinatorStatus status) {
    heartbeats.put(status.getRpcAddress(), new Heartbeat(status, masterContext.nanoTime()));
    status.getFailedPeerAddressesList().forEach(peer -> recordFailedProbe(status, peer));
    if (status.hasDigest()) {
      compareDigest(status.getRpcAddress(), status.getDigest());
    }
    String address = status.getRpcAddress();
    if (status.getAlert().isEmpty()) {
      masterContext.clearAlert("coordinator " + address);
    } else {
      masterContext.raiseAlert(
          "coordinator " + address,
          _ -> isMember(address),
          "Coordinator %s: %s".formatted(address, status.getAlert()));
    }
  }

  private void recordFailedProbe(CoordinatorStatus reporter, String address) {
    if (flaps.recordFailure(
        reporter.getRpcAddress(), address, listStatuses().size(), masterContext.nanoTime())) {
      logger.warn(
          "Coordinator {} keeps failing its peers' probes, and owns no tables for five minutes. Check its CPU, heap and network",
          address);
    }
  }

  private boolean isMember(String address) {
    return listStatuses().stream().anyMatch(member -> member.getRpcAddress().equals(address));
  }

  private void compareDigest(String address, MetadataDigest digest) {
    MetadataDigest ownDigest = getStatus(ownAddress).getDigest();
    String alertKey = "digest " + address;
    if (digest.equals(ownDigest)) {
      masterContext.clearAlert(alertKey);
    } else if (digest.getJournalIndex() == ownDigest.getJournalIndex()) {
      masterContext.raiseAlert(
          alertKey,
          _ -> isMember(address),
          "The metadata of coordinator %s differs from the master's at journalIndex=%d; compare MetadataDigest in SHOW FRONTENDS"
              .formatted(address, digest.getJournalIndex()));
    }
  }

  /** Lists the journal's members, voters first. */
  public List<CoordinatorStatus> listStatuses() {
    Membership membership = journal.getMembership();
    return Stream.concat(membership.voters().stream(), membership.observers().stream())
        .map(this::getStatus)
        .map(
            status ->
                flaps.isSuspended(status.getRpcAddress(), masterContext.nanoTime())
                    ? status.toBuilder().setSuspended(true).build()
                    : status)
        .toList();
  }

  /** Returns the latest time that the clocks of a majority of the voters have reached. */
  public Optional<Instant> findMajorityTime() {
    var voters = journal.getMembership().voters();
    return Stream.concat(Stream.of(ownAddress), voters.stream())
        .distinct()
        .flatMap(address -> estimateClock(address).stream())
        .sorted(Comparator.reverseOrder())
        .skip(voters.size() / 2)
        .findFirst();
  }

  /** Returns whether the term is so new that a majority of the voters may yet report their time. */
  public boolean isMajorityTimePending() {
    return !masterContext.hasElapsed(LIVENESS_TIMEOUT, startNanos) && findMajorityTime().isEmpty();
  }

  private Optional<Instant> estimateClock(String address) {
    Instant ownTime = Instant.ofEpochMilli(masterContext.currentTimeMillis());
    if (address.equals(ownAddress)) {
      return Optional.of(ownTime);
    }
    return Optional.ofNullable(heartbeats.get(address))
        .map(
            heartbeat ->
                heartbeat.status().getTimeMillis() == 0
                    ? ownTime
                    : Instant.ofEpochMilli(heartbeat.status().getTimeMillis())
                        .plusNanos(masterContext.nanoTime() - heartbeat.receivedNanos()));
  }

  public void changeMembership(AdminRequest request, CompletableFuture<AdminReply> reply) {
    startMembershipChange(request)
        .whenComplete(
            (_, failure) ->
                masterContext.execute(
                    () -> {
                      if (failure == null) {
                        reply.complete(AdminReply.getDefaultInstance());
                      } else {
                        reply.completeExceptionally(YardmasterException.from(failure));
                      }
                    }));
  }

  private CompletableFuture<?> startMembershipChange(AdminRequest request) {
    return switch (request.getKindCase()) {
      case ADD_VOTER -> journal.addMember(request.getAddVoter(), MemberRole.VOTER);
      case ADD_OBSERVER -> {
        checkNotVoter(request.getAddObserver());
        yield journal.addMember(request.getAddObserver(), MemberRole.OBSERVER);
      }
      case REMOVE_COORDINATOR -> {
        if (request.getObserverOnly()) {
          checkNotVoter(request.getRemoveCoordinator());
        }
        yield removeCoordinator(request.getRemoveCoordinator());
      }
      case TRANSFER_MASTER ->
          transferMaster(request.getTransferMaster(), request.getRequestEpoch());
      default ->
          throw new YardmasterException(
              ErrorCode.INVALID_ARGUMENT, request.getKindCase() + " is no membership change");
    };
  }

  private void checkNotVoter(String address) {
    if (journal.getMembership().voters().contains(address)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "The coordinator at %s is a voter, not an observer; only ALTER SYSTEM DROP FOLLOWER removes a voter"
              .formatted(address));
    }
  }

  private CompletableFuture<?> removeCoordinator(String address) {
    if (!address.equals(ownAddress)) {
      return isHeartbeatExpired(LIVENESS_TIMEOUT, address)
          ? journal.removeMember(address)
          : new CoordinatorRemoval(
                  journal,
                  masterContext.getEnvironment().peerClient(),
                  masterContext.getEnvironment().loop())
              .removeCoordinator(address);
    }
    // The caller repeats the request at the next master.
    return journal
        .transferLeadership(Optional.empty())
        .thenRun(
            () -> {
              throw new YardmasterException(ErrorCode.NOT_MASTER, "The master has handed over");
            });
  }

  /** The caller repeats the request at the new master, which must not hand over again. */
  private CompletableFuture<?> transferMaster(String targetAddress, long requestEpoch) {
    boolean isDone =
        targetAddress.isEmpty()
            ? masterContext.getImage().epoch() > requestEpoch
            : targetAddress.equals(ownAddress);
    return isDone
        ? CompletableFuture.completedFuture(true)
        : journal.transferLeadership(
            Optional.of(targetAddress).filter(address -> !address.isEmpty()));
  }

  private CoordinatorStatus getStatus(String address) {
    Heartbeat heartbeat = heartbeats.get(address);
    return heartbeat == null
        ? CoordinatorStatus.newBuilder().setRpcAddress(address).build()
        : heartbeat.status().toBuilder()
            .setAlive(!masterContext.hasElapsed(LIVENESS_TIMEOUT, heartbeat.receivedNanos()))
            .build();
  }

  private boolean isHeartbeatExpired(Duration duration, String address) {
    Heartbeat heartbeat = heartbeats.get(address);
    return masterContext.hasElapsed(
        duration, heartbeat == null ? startNanos : heartbeat.receivedNanos());
  }

  private void closeIdBlocksOfExpiredCoordinators() {
    for (IdBlock block : masterContext.getImage().idBlocks().values()) {
      if (isHeartbeatExpired(idBlockTimeout, block.getCoordinatorAddress())) {
        masterContext.propose(JournalRecord.newBuilder().setCloseIdBlock(block), _ -> {});
      }
    }
  }

  /** Hands over only to a voter that reaches the nodes, so an outage of the nodes elects nobody. */
  private void handOverIfIsolated() {
    List<NodeStatus> statuses = nodes.listStatuses();
    boolean areMostNodesDead =
        statuses.stream().filter(NodeStatus::getAlive).count() * 2 < statuses.size();
    Optional<String> successor =
        journal.getMembership().voters().stream()
            .filter(
                address ->
                    !address.equals(ownAddress)
                        && getStatus(address).getAlive()
                        && reachesMoreNodes(getStatus(address), areMostNodesDead))
            .findFirst();
    isolatedCheckCount = successor.isPresent() ? isolatedCheckCount + 1 : 0;
    if (isolatedCheckCount
        >= (areMostNodesDead ? CHECKS_UNTIL_HANDOVER : CHECKS_UNTIL_MINORITY_HANDOVER)) {
      isolatedCheckCount = 0;
      logger.warn(
          "Nodes are unreachable from this master; handing over to {}", successor.orElseThrow());
      journal.transferLeadership(successor);
    }
  }

  private boolean reachesMoreNodes(CoordinatorStatus voter, boolean areMostNodesDead) {
    if (areMostNodesDead) {
      return voter.getReachesDeadNodes();
    }
    CoordinatorStatus master = getStatus(ownAddress);
    // A dead node that answers the master's own probe would be dead for a successor too.
    return !voter.getMissesLiveNodes()
        && (master.getMissesLiveNodes()
            || (voter.getReachesDeadNodes() && !master.getReachesDeadNodes()));
  }
}
