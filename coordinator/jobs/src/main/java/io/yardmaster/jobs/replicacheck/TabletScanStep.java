package io.yardmaster.jobs.replicacheck;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.jobs.JobStep;
import io.yardmaster.jobs.StepContext;
import io.yardmaster.jobs.proto.ReplicaCheckState;
import io.yardmaster.jobs.proto.ReplicaCheckState.Inconsistency;
import io.yardmaster.jobs.proto.ReplicaCheckState.TabletKey;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans {@code dueTablets}, the due {@code retries} and the inconsistent tablets, and moves the
 * pass to {@code endOffset}.
 */
record TabletScanStep(
    ReplicaCheckState state, RetryQueue retries, List<TabletKey> dueTablets, long endOffset)
    implements JobStep {
  private static final Logger logger = LoggerFactory.getLogger(TabletScanStep.class);
  private static final int MIN_CONCURRENCY = 4;
  private static final int NODES_PER_FRAGMENT = 4;

  /** Further ones are only logged, until a later pass finds them again. */
  private static final int MAX_INCONSISTENCY_COUNT = 64;

  @Override
  public CompletableFuture<?> execute(StepContext context) {
    Set<TabletKey> tablets = new LinkedHashSet<>(dueTablets);
    retries.listDueTablets().stream()
        .filter(tablet -> !TabletScan.hasDeadVoter(tablet, context.getCluster()))
        .limit(ReplicaCheck.MAX_TABLETS_PER_STEP)
        .forEach(tablets::add);
    tablets.addAll(Lists.transform(state.getInconsistenciesList(), Inconsistency::getTablet));
    List<TabletScan> scans =
        tablets.stream()
            .map(tablet -> new TabletScan(tablet, context.getCluster(), context.getLoop()))
            .toList();
    int nodeCount = context.getCluster().metadata().getImage().nodes().size();
    return context
        .runFragments(
            Iterators.concat(Iterators.transform(scans.iterator(), TabletScan::planFragments)),
            Math.max(MIN_CONCURRENCY, nodeCount / NODES_PER_FRAGMENT))
        .thenCompose(_ -> context.updateJob(finishStep(scans, context.newUpdate())));
  }

  private JobUpdate.Builder finishStep(List<TabletScan> scans, JobUpdate.Builder update) {
    ReplicaCheckState.Builder next =
        state.toBuilder()
            .setNextOffset(endOffset)
            .setCheckedTabletCount(state.getCheckedTabletCount() + dueTablets.size());
    retries.recordAttempts(
        Maps.transformValues(Maps.uniqueIndex(scans, TabletScan::getKey), TabletScan::isComplete),
        next);
    next.clearInconsistencies().addAllInconsistencies(updateInconsistencies(scans));
    if (endOffset == ReplicaCheck.RING_SIZE) {
      update.setState(Job.State.SUCCEEDED);
    }
    return update.setProgress(ReplicaCheck.createProgress(next.build()).toByteString());
  }

  private List<Inconsistency> updateInconsistencies(List<TabletScan> scans) {
    Map<TabletKey, Inconsistency> inconsistencies = new LinkedHashMap<>();
    state.getInconsistenciesList().forEach(found -> inconsistencies.put(found.getTablet(), found));
    for (TabletScan scan : scans) {
      Inconsistency found = scan.findInconsistency();
      if (found == null) {
        if (scan.isComplete()) {
          inconsistencies.remove(scan.getKey());
        }
      } else if (inconsistencies.put(scan.getKey(), found) == null) {
        logger.error(found.getMessage());
      }
    }
    return inconsistencies.values().stream().limit(MAX_INCONSISTENCY_COUNT).toList();
  }
}
