package io.yardmaster.ingest;

import io.yardmaster.common.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the load path. */
public final class IngestSettings {
  public static final Setting<Duration> LOAD_COMMIT_TIMEOUT =
      Setting.ofDuration(
              "load_commit_timeout",
              "30s",
              "Time for writing and committing a load after its last row has arrived.")
          .asLive();
  public static final Setting<Boolean> LOAD_STRICT_MODE =
      Setting.ofBoolean(
          "load_strict_mode",
          true,
          "The strict_mode of a Stream Load without that header. With false, as in Doris, a number or date that cannot be converted becomes NULL.");
  public static final Setting<Duration> LOAD_PUBLISH_TIMEOUT =
      Setting.ofDuration(
              "load_publish_timeout",
              "10s",
              "Time after which a committed load that is not visible gets the reply Publish Timeout.")
          .asLive();
  public static final Setting<Duration> LOAD_PRECOMMIT_TIMEOUT =
      Setting.ofDuration(
          "load_precommit_timeout",
          "3d",
          "Time after which a pre-committed two-phase load is aborted, unless its timeout header is longer.");
  public static final Setting<Long> MAX_JOURNALED_LOAD_BYTES =
      Setting.ofBytes(
          "max_journaled_load_bytes",
          "64KiB",
          "Encoded size up to which a two-phase load is pre-committed in the journal, and shares a version at its commit.");
  public static final Setting<Long> MAX_LOGGED_LOAD_BYTES =
      Setting.ofBytes(
          "max_logged_load_bytes",
          "32MiB",
          "Size in memory up to which a larger two-phase load waits in a shared redo log, and shares a version too. At most 1/32 of max_load_memory applies. Beyond it, a load is staged on its tablets.");

  public static final Setting<Duration> MAX_LOAD_QUEUE_DELAY =
      Setting.ofDuration(
              "max_load_queue_delay",
              "5s",
              "Time that loads into a partition may wait for a transaction before new ones are refused, and that a new load may wait for memory.")
          .asLive();

  public static final Setting<Duration> TRANSACTION_TIMEOUT =
      Setting.ofDuration(
              "transaction_timeout",
              "10m",
              "Time after its last INSERT at which a transaction that began with BEGIN is rolled back.")
          .asLive();

  public static final Setting<Integer> MAX_AUTOMATIC_PARTITIONS =
      Setting.ofInt(
              "max_automatic_partitions",
              2_000,
              1,
              "Number of partitions in a table beyond which loads create no more.")
          .asLive();

  public static final Setting<Long> MAX_DELETE_PREDICATE_BYTES_PER_NODE =
      Setting.ofBytes(
          "max_delete_predicate_bytes_per_node",
          "128MiB",
          "Heap of one storage node that the stored predicates of DELETE may take. Use an eighth of the node's heap.");

  public static final Setting<Duration> DELETE_PREDICATE_RELEASE_DELAY =
      Setting.ofDuration(
          "delete_predicate_release_delay",
          "10m",
          "Time for which the predicate of a DELETE counts even if the nodes have merged it. Use their stale_rowset_retention.");

  public static final List<Setting<?>> ALL =
      List.of(
          LOAD_COMMIT_TIMEOUT,
          LOAD_STRICT_MODE,
          LOAD_PUBLISH_TIMEOUT,
          LOAD_PRECOMMIT_TIMEOUT,
          MAX_JOURNALED_LOAD_BYTES,
          MAX_LOGGED_LOAD_BYTES,
          MAX_LOAD_QUEUE_DELAY,
          TRANSACTION_TIMEOUT,
          MAX_DELETE_PREDICATE_BYTES_PER_NODE,
          DELETE_PREDICATE_RELEASE_DELAY,
          MAX_AUTOMATIC_PARTITIONS);

  private IngestSettings() {}
}
