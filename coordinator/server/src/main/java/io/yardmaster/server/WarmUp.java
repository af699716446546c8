package io.yardmaster.server;

import com.google.common.reflect.ClassPath;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.MinimumFeatureLevel;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.master.MasterWarmUp;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.PlannerWarmUp;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.statement.SessionManager;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the work for which a starting coordinator's first clients would otherwise wait. See
 * journal/coordinator-restart.md for what each step gains.
 */
final class WarmUp {
  private static final Logger logger = LoggerFactory.getLogger(WarmUp.class);

  /** The packages that a load or a query runs through, apart from the planner's. */
  private static final List<String> REQUEST_PACKAGES =
      List.of(
          "io.netty.handler.codec.http.Http",
          "io.netty.handler.codec.http.Default",
          "io.yardmaster.engine.",
          "io.yardmaster.ingest.",
          "io.yardmaster.master.",
          "io.yardmaster.metadata.",
          "io.yardmaster.protocol.",
          "io.yardmaster.query.",
          "io.yardmaster.resultcache.",
          "io.yardmaster.server.",
          "io.yardmaster.statement.");

  private static final Executor NEW_THREAD =
      task -> Thread.ofPlatform().name("warm-up").daemon().start(task);
  private static final Executor RETRY_DELAY =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final CompletableFuture<Void> plannerWarmUp;

  /** Starts the steps that need no metadata, so that they overlap with the journal's start. */
  WarmUp() {
    plannerWarmUp =
        CompletableFuture.runAsync(
            () -> PlannerWarmUp.planSampleQueries(new SqlTextParser()), NEW_THREAD);
    plannerWarmUp.thenRunAsync(WarmUp::warmUpMaster, NEW_THREAD);
  }

  /**
   * Completes once the coordinator has caught up with a master and its code and caches are warm.
   */
  CompletableFuture<?> runRemainingSteps(MetadataView metadata, SessionManager sessions) {
    return catchUp(metadata)
        .thenCompose(
            image ->
                // Such a cluster has no traffic to delay.
                image.catalog().tables().isEmpty() || !MinimumFeatureLevel.isReached(image)
                    ? CompletableFuture.completedFuture(image)
                    : CompletableFuture.allOf(
                            plannerWarmUp,
                            CompletableFuture.runAsync(WarmUp::linkClasses, NEW_THREAD))
                        .thenCompose(_ -> sessions.replayPeerQueries())
                        .thenCompose(_ -> catchUp(metadata)));
  }

  /** Only a later election needs this step, so no client waits for it. */
  private static void warmUpMaster() {
    try (ThreadEventLoop loop = new ThreadEventLoop("warm-up-master")) {
      MasterWarmUp.commitSampleLoads(loop);
    } catch (RuntimeException e) {
      logger.warn(
          "The master's warm-up failed, so a failover to this coordinator will be slower", e);
    }
  }

  private static CompletableFuture<MetadataImage> catchUp(MetadataView metadata) {
    return metadata.awaitCatchUp().exceptionallyComposeAsync(_ -> catchUp(metadata), RETRY_DELAY);
  }

  /** Reflection links a class. Initializing it could deadlock with another thread's initializer. */
  private static void linkClasses() {

    try {
      for (ClassPath.ClassInfo info :
          ClassPath.from(WarmUp.class.getClassLoader()).getAllClasses()) {
        if (REQUEST_PACKAGES.stream().anyMatch(info.getName()::startsWith)) {
          var _ = info.load().getDeclaredConstructors();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
