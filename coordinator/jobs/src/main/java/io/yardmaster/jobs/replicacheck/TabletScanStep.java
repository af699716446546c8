package io.yardmaster.jobs.replicacheck;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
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
 * Scans {@code dueTablets} and those that {@code state} lists, and moves the pass to {@code
 * endOffset}.
 */
record TabletScanStep(ReplicaCheckState state, List<TabletKey> dueTablets, long endOffset)
    implements JobStep {
  private static final Logger logger = LoggerFactory.getLogger(TabletScanStep.class);
  private static final int MIN_CONCURRENCY = 4;
  private static final int NODES_PER_FRAGMENT = 4;

  /** Further ones are only logged, until a later pass finds them again. */
  private static final int MAX_INCONSISTENCY_COUNT = 64;

  @Override
  public CompletableFuture<?> execute(StepContext context) {
    Set<TabletKey> tablets = new LinkedHashSet<>(dueTablets);
    tablets.addAll(state.getRetriedTabletsList());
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
        state.toBuilder().setNextOffset(endOffset).clearRetriedTablets();
    for (TabletScan scan : scans) {
      boolean isDue = dueTablets.contains(scan.getKey());
      if (isDue && scan.hasFailedFragment()) {
        next.addRetriedTablets(scan.getKey());
      } else if (isDue || state.getRetriedTabletsList().contains(scan.getKey())) {
        next.setCheckedTabletCount(next.getCheckedTabletCount() + 1);
        next.setIncompleteTabletCount(
            next.getIncompleteTabletCount() + (scan.isComplete() ? 0 : 1));
      }
    }
    next.clearInconsistencies().addAllInconsistencies(updateInconsistencies(scans));
    if (endOffset == ReplicaCheck.RING_SIZE && next.getRetriedTabletsCount() == 0) {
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
