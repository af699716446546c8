package io.yardmaster.master;

import io.yardmaster.cluster.FeatureLevelChange;
import io.yardmaster.cluster.MinimumFeatureLevel;
import io.yardmaster.cluster.proto.AdminReply;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.CoordinatorMonitor;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.metadata.proto.JournalRecord;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a journal that is below the {@link MinimumFeatureLevel}. Until every member runs this
 * release it journals no record and commands no node, so the earlier release can still take over.
 */
final class UpgradingMaster implements MemberService {
  private static final Logger logger = LoggerFactory.getLogger(UpgradingMaster.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final MasterContext masterContext;
  private final MetadataJournal<?> journal;
  private final CoordinatorMonitor coordinators;
  private List<String> loggedBlockers = List.of();

  UpgradingMaster(MasterContext masterContext) {
    this.masterContext = masterContext;
    journal = masterContext.getEnvironment().journal();
    coordinators = new CoordinatorMonitor(masterContext, new NodeMonitor(masterContext));
  }

  /** Runs {@code onProposed} directly after the proposal, so that its records share the entry. */
  void raiseFeatureLevel(Runnable onProposed) {
    List<CoordinatorStatus> members = coordinators.listStatuses();
    List<String> blockers =
        members.stream()
            .filter(member -> !member.getAlive() || isEarlierRelease(member))
            .map(
                member ->
                    member.getRpcAddress()
                        + (member.getAlive() ? " runs an earlier release" : " is not alive"))
            .toList();
    if (blockers.isEmpty()) {
      logger.info(
          "Raising the feature level from {} to {}",
          masterContext.getImage().featureLevel(),
          MinimumFeatureLevel.LEVEL);
      masterContext.propose(
          JournalRecord.newBuilder().setRaiseFeatureLevel(MinimumFeatureLevel.LEVEL), _ -> {});
      onProposed.run();
      return;
    }
    if (!blockers.equals(loggedBlockers)) {
      loggedBlockers = blockers;
      logger.warn(
          "Cannot serve at featureLevel={}, nor raise it: {}",
          masterContext.getImage().featureLevel(),
          String.join(", ", blockers));
    }
    Optional<String> earlierVoter =
        members.stream()
            .filter(member -> member.getAlive() && isEarlierRelease(member))
            .map(CoordinatorStatus::getRpcAddress)
            .filter(journal.getMembership().voters()::contains)
            .findFirst();
    if (earlierVoter.isPresent()) {
      // That release can serve at this level.
      journal.transferLeadership(earlierVoter);
    }
    masterContext.schedule(CHECK_INTERVAL, () -> raiseFeatureLevel(onProposed));
  }

  @Override
  public void recordHeartbeat(CoordinatorStatus status, CompletableFuture<ClusterStatus> reply) {
    coordinators.recordHeartbeat(status);
    reply.complete(
        ClusterStatus.newBuilder().addAllCoordinators(coordinators.listStatuses()).build());
  }

  @Override
  public void executeAdminRequest(AdminRequest request, CompletableFuture<AdminReply> reply) {
    switch (request.getKindCase()) {
      case ADD_VOTER, ADD_OBSERVER, REMOVE_COORDINATOR ->
          coordinators.changeMembership(request, reply);
      default -> Master.refuseAsNotMaster(reply);
    }
  }

  /** A release that still serves below the minimum supports no level above it. */
  private static boolean isEarlierRelease(CoordinatorStatus member) {
    return FeatureLevelChange.getMaxLevel(member) <= MinimumFeatureLevel.LEVEL;
  }
}
