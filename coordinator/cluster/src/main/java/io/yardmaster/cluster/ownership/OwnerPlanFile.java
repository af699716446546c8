package io.yardmaster.cluster.ownership;

import io.yardmaster.cluster.proto.OwnerPlan;
import io.yardmaster.consensus.storage.ChecksummedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's copy of the master's assignments. After a restart of all coordinators, it sends
 * the queries to the owners that have their results on disk. A missing, damaged or outdated file
 * costs only scans. Thread-safe.
 */
public final class OwnerPlanFile {
  private static final Logger logger = LoggerFactory.getLogger(OwnerPlanFile.class);

  private final Path path;
  private final Executor executor;
  private final AtomicReference<@Nullable OwnerPlan> unsavedPlan = new AtomicReference<>();

  /** {@code executor} has one thread, which may block. */
  public OwnerPlanFile(Path path, Executor executor) {
    this.path = path;
    this.executor = executor;
  }

  /** Returns the plan with its {@code saved_time_millis}, or else an empty one. */
  OwnerPlan readPlan() {
    try {
      if (Files.exists(path)) {
        return ChecksummedFiles.readMessage(path, OwnerPlan.parser()).toBuilder()
            .setSavedTimeMillis(Files.getLastModifiedTime(path).toMillis())
            .build();
      }
    } catch (IOException e) {
      logger.warn("Ignoring the assignments of owners in path={}: {}", path, e.toString());
    }
    return OwnerPlan.getDefaultInstance();
  }

  /** Never blocks. A slow disk gets only the newest plan. */
  void savePlan(OwnerPlan plan) {
    if (unsavedPlan.getAndSet(plan) == null) {
      try {
        executor.execute(this::writeUnsavedPlan);
      } catch (RejectedExecutionException _) {
        // The coordinator is stopping.
      }
    }
  }

  private void writeUnsavedPlan() {
    OwnerPlan plan = unsavedPlan.getAndSet(null);
    try {
      if (plan != null) {
        ChecksummedFiles.writeMessage(path, plan);
      }
    } catch (IOException e) {
      logger.warn("Cannot save the assignments of owners in path={}: {}", path, e.toString());
    }
  }
}
