package io.yardmaster.adoption.manifest;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/**
 * One line of a manifest, as docs/manifest.md describes it. Other programs write this format, so it
 * shares no type with the journal. An absent field is 0, false or empty.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "header", value = ManifestLine.HeaderLine.class),
  @JsonSubTypes.Type(name = "node", value = ManifestLine.NodeLine.class),
  @JsonSubTypes.Type(name = "settings", value = ManifestLine.SettingsLine.class),
  @JsonSubTypes.Type(name = "role", value = ManifestLine.RoleLine.class),
  @JsonSubTypes.Type(name = "user", value = ManifestLine.UserLine.class),
  @JsonSubTypes.Type(name = "database", value = ManifestLine.DatabaseLine.class),
  @JsonSubTypes.Type(name = "view", value = ManifestLine.ViewLine.class),
  @JsonSubTypes.Type(name = "table", value = ManifestLine.TableLine.class),
  @JsonSubTypes.Type(name = "partition", value = ManifestLine.PartitionLine.class),
  @JsonSubTypes.Type(name = "transaction", value = ManifestLine.TransactionLine.class),
  @JsonSubTypes.Type(name = "job", value = ManifestLine.JobLine.class),
  @JsonSubTypes.Type(name = "label", value = ManifestLine.LabelLine.class),
  @JsonSubTypes.Type(name = "end", value = ManifestLine.EndLine.class)
})
sealed interface ManifestLine {
  /** The version that a previous coordinator writes and can take back. */
  int REVERSIBLE_FORMAT_VERSION = 1;

  /** Adds what a cluster stores only after its cut-over is final. */
  int FINAL_FORMAT_VERSION = 2;

  /** Adds temporary partitions, and what feature level 3 stores. */
  int LEVEL_3_FORMAT_VERSION = 3;

  /** Adds jobs, and transactions of several tables. */
  int LATEST_FORMAT_VERSION = 4;

  record HeaderLine(
      int formatVersion, long clusterId, long nextId, long nextTxnId, long epoch, long journalIndex)
      implements ManifestLine {}

  record NodeLine(
      long id,
      String address,
      String rack,
      String zone,
      boolean decommissioning,
      boolean drained,
      long repairPostponedUntilMillis)
      implements ManifestLine {}

  record SettingsLine(Map<String, String> settings, Map<String, String> variables)
      implements ManifestLine {}

  record RoleLine(String name, List<GrantEntry> grants) implements ManifestLine {}

  record UserLine(
      String name,
      String host,
      String passwordHash,
      Map<String, byte[]> credentials,
      List<String> roles,
      List<GrantEntry> grants)
      implements ManifestLine {}

  record GrantEntry(String privilege, String database, String table) {}

  record DatabaseLine(long id, String name, long dropTimeMillis) implements ManifestLine {}

  record ViewLine(
      long databaseId,
      String name,
      String query,
      String defaultDatabase,
      List<String> columns,
      String comment,
      boolean checksColumnPairs,
      List<String> columnPairs)
      implements ManifestLine {}

  record TableLine(
      long id,
      long databaseId,
      String ddl,
      Map<String, Integer> columnIds,
      int nextColumnId,
      Map<String, String> addedTimes,
      Map<String, List<String>> formerColumnNames,
      Map<String, String> columnLineages,
      Map<String, List<Integer>> formerColumnIds,
      List<Integer> indexedColumnIds,
      long loaderTxnId,
      long dropTimeMillis)
      implements ManifestLine {}

  record PartitionLine(
      long id,
      long tableId,
      String name,
      String values,
      long visibleVersion,
      long dropTimeMillis,
      boolean temporary,
      Map<Long, Long> baseVersions,
      int replicationNum,
      int targetReplicationNum,
      List<Long> formerIds,
      List<TabletEntry> tablets)
      implements ManifestLine {}

  record TabletEntry(long id, long visibleVersion, List<ReplicaEntry> replicas) {}

  record ReplicaEntry(long id, long nodeId, String state) {}

  record TransactionLine(
      long txnId,
      long tableId,
      List<Long> otherTableIds,
      String label,
      long precommitTimeoutMillis,
      List<VersionEntry> partitions,
      String rows,
      long backupPartitionId,
      long streamId,
      long rowBytes,
      List<ExtentEntry> extents,
      List<Long> commitLogIds,
      List<Long> precommitTxnIds,
      String databaseName,
      String tableName)
      implements ManifestLine {}

  record VersionEntry(long id, long version, List<Integer> buckets, long rowCount) {}

  record ExtentEntry(long redoLogTxnId, long partitionId, long version, long byteCount) {}

  record JobLine(
      long id,
      String kind,
      String name,
      long databaseId,
      long tableId,
      String state,
      long step,
      String definition,
      String progress,
      String message,
      Map<String, Long> sourceOffsets,
      boolean stream,
      String streamState,
      long createTimeMillis,
      long updateTimeMillis)
      implements ManifestLine {}

  record LabelLine(
      long databaseId,
      long tableId,
      long txnId,
      String label,
      boolean possiblyRemoved,
      List<Long> replacedTableIds)
      implements ManifestLine {}

  record EndLine() implements ManifestLine {}
}
