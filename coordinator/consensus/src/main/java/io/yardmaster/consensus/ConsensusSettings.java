package io.yardmaster.consensus;

import io.yardmaster.common.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Settings of the replicated journal. */
public final class ConsensusSettings {
  public static final Setting<List<String>> PEERS =
      Setting.ofList(
          "peers",
          "",
          "RPC addresses of the voters. After bootstrap the journal holds the membership, and this list only helps a coordinator to find the others.");
  public static final Setting<Boolean> OBSERVER =
      Setting.ofBoolean(
          "observer",
          false,
          "Whether a coordinator with an empty data_directory joins peers as a non-voting member.");
  public static final Setting<Duration> ELECTION_TIMEOUT =
      Setting.ofDuration(
          "election_timeout",
          "800ms",
          "How long the master may be silent before it is replaced. Keep it well above GC pauses, and above 5 times the disk's fsync time.");
  public static final Setting<Duration> READ_BARRIER_TIMEOUT =
      Setting.ofDuration(
          "read_barrier_timeout",
          "10s",
          "How long a statement waits for a master and for the local journal to catch up.");
  public static final Setting<Integer> SNAPSHOT_ENTRY_COUNT =
      Setting.ofInt(
          "snapshot_entry_count", 50_000, 1, "Journal entries after which a snapshot is written.");
  public static final Setting<Long> SNAPSHOT_ENTRY_BYTES =
      Setting.ofBytes(
          "snapshot_entry_bytes", "64MiB", "Journal bytes after which a snapshot is written.");
  public static final Setting<Long> CATCH_UP_LOG_BYTES =
      Setting.ofBytes(
          "catch_up_log_bytes",
          "2GiB",
          "Journal bytes for which the master postpones its next snapshot while a coordinator catches up. A longer log prolongs the master's next restart.");
  public static final Setting<Path> WATERMARK_DIRECTORY =
      new Setting<>(
          "watermark_directory",
          "/dev/shm",
          "A tmpfs that is never restored together with data_directory. Without one, every restart waits for all other voters.",
          Path::of);
  public static final Setting<Duration> VOTER_REPLACEMENT_DELAY =
      Setting.ofDuration(
          "voter_replacement_delay",
          "15s",
          "How long a recovering voter waits for a silent one, while the others have a master, before it rejoins under a new peer id.");

  public static final List<Setting<?>> ALL =
      List.of(
          PEERS,
          OBSERVER,
          ELECTION_TIMEOUT,
          READ_BARRIER_TIMEOUT,
          SNAPSHOT_ENTRY_COUNT,
          SNAPSHOT_ENTRY_BYTES,
          CATCH_UP_LOG_BYTES,
          WATERMARK_DIRECTORY,
          VOTER_REPLACEMENT_DELAY);

  private ConsensusSettings() {}
}
