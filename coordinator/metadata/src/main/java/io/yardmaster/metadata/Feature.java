package io.yardmaster.metadata;

/**
 * A record, field or peer call, or a meaning of one, that an earlier release does not know. Both
 * the sender and replay use it only if {@link MetadataImage#supports} allows it (S14).
 */
public enum Feature {

  /** The bound of the stored sums of each partition, which replay keeps and checks. */
  SUM_BOUNDS(2),

  /** Deletions conflict with the partial updates that need their keys to exist. */
  KEY_DELETION_CONFLICTS(2),

  /** Pre-commits with their rows in the journal, and the forwards and commits of those rows. */
  JOURNALED_PRECOMMITS(2),

  /** CLEAN LABEL, and the record of which tables were replaced or truncated. */
  LABEL_LIFECYCLE(2),

  /**
   * Dropping or replacing a partition without FORCE is refused while it has a pre-committed load.
   */
  DROP_REFUSES_PRECOMMIT(2),

  /** A replica change lists the staged rowsets that the master observed. */
  OBSERVED_STAGED_ROWSETS(2),

  /** Replicas with a version that the journal never committed are journaled. */
  DIVERGED_REPLICAS(2),

  /** An operator can let a committed transaction become visible without its lost rowsets. */
  DISCARD_LOST_ROWS(2),

  /**
   * The command {@code FinalizeCutOver}, and the import of a manifest that was written after it.
   */
  FINAL_CUT_OVER(2),

  /** Partitions with a version counter for each tablet, and writes that list their buckets. */
  TABLET_COUNTERS(2),

  /** Temporary partitions, the commands that install and drop them, and load fences. */
  PARTITION_REPLACEMENT(2),

  /** Dynamic partitions on an integer column. */
  INTEGER_DYNAMIC_PARTITIONS(2),

  /** The command {@code PurgeRecycleBin}. */
  PURGE_RECYCLE_BIN(2),

  /** The command {@code DropUnusedPartitions}. */
  DROP_UNUSED_PARTITIONS(2),

  /** {@code Truncate} keeps a partition that no transaction has used, instead of replacing it. */
  TRUNCATE_KEEPS_UNUSED(2),

  /** A defect during replay stops the member. Below this level, it is the record's rejection. */
  STOP_ON_REPLAY_DEFECT(2),

  /** The record {@code PartitionSizes}, and each partition's update time. */
  PARTITION_STATISTICS(2),

  /** The checksum of labels in the image, and the image's digest in heartbeats. */
  METADATA_DIGEST(2),

  /** A journal that awaits an adoption is bound to no tier yet, and the first import binds it. */
  AWAITED_ADOPTION(3),
  /** Manifests of version 3, and imported labels that say whether DDL has removed their rows. */
  MANIFEST_VERSION_3(3),

  /** A staged pre-commit has a published copy of its writes; see {@link PrecommitRedoLogs}. */
  PRECOMMIT_REDO_LOGS(3),

  /** The history has the replicas that are quarantined only because they were corrupt. */
  QUARANTINE_CAUSES(3),

  /** The image has the replicas that are older than a discard of their tablet's rows. */
  OUTDATED_REPLICAS(3),

  /** A pre-commit stores the names under which its load resolved the table. */
  PRECOMMIT_TABLE_NAMES(3),

  /** A swap exchanges the tables' lineages, and partition removals and overwrites are recorded. */
  LABEL_LINEAGES(3),

  /** Deletions conflict with the pre-commits whose sums fit only together with the stored ones. */
  SUM_DELETION_CONFLICTS(3),
  /** A commit has a bound of the stored sums that it read, and so can fit beside pre-commits. */
  STORED_SUM_BOUNDS(3),
  /**
   * Replay skips {@link #KEY_DELETION_CONFLICTS} for a commit whose keys the master has checked.
   */
  DISJOINT_KEYS(3),
  /** A label of a shared transaction lists the partitions of its own load. */
  LABEL_PARTITIONS(3),
  /** A renamed column keeps its former names, under which JSON loads still find it. */
  FORMER_COLUMN_NAMES(3),
  /** The temporary partitions of an overwrite expire after a duration, which needs no clock. */
  STAGING_TIMEOUTS(3),
  /** The table of a CREATE TABLE AS SELECT is marked until its first commit. */
  TABLE_LOADERS(3),
  /** The views of a renamed database keep resolving unqualified table names in it. */
  VIEW_DATABASE_RENAMES(3),

  /** The size of the delete predicates that each tablet retains, and {@code ReleasePredicates}. */
  RETAINED_PREDICATES(3),

  /** A request for a command can have several steps. Replay does not see them as such. */
  COMMAND_STEPS(3),

  /** A fetched delta says how long the nodes took to read it. */
  DELTA_READ_COSTS(4),
  /** Subscriptions name their columns, and pushed and fetched rows omit the others. */
  SUBSCRIBED_COLUMNS(4),
  /** The journal has an identity, by which its members refuse the members of another journal. */
  JOURNAL_IDENTITY(3),

  /** Pre-commits keep their rows in {@link SharedRedoLogs}. */
  SHARED_REDO_LOGS(4),

  /** A second phase also writes the txn_ids of its pre-commits to {@link CommitLogs}. */
  COMMIT_LOGS(4),

  /** A commit writes to several tables of one database. */
  MULTI_TABLE_COMMITS(4),

  /** Replay checks a commit's table names, its predecessor and the attempts of released labels. */
  COMMIT_PRECONDITIONS(4),

  /** The image has jobs, which commands and commits update. */
  JOBS(4),

  /** Jobs whose source offsets are committed by the loads of a transaction. */
  STREAM_JOBS(4),
  /** Manifests of version 4, with jobs and transactions of several tables. */
  MANIFEST_VERSION_4(4),

  /** A temporary partition with a load goes to the recycle bin, unless its drop is forced. */
  RECYCLED_TEMPORARY_PARTITIONS(4),

  /** Each partition has the journal indexes of its first and last load. */
  LOAD_INDEXES(4),

  /** Loads name the tables whose rows they copy; see {@link CopySources}. */
  COPY_SOURCES(4),

  /** A view with a {@code *} lists the columns that it matches by position. */
  VIEW_COLUMN_PAIRS(4),

  /** The property {@code dynamic_partition.reserved_history_periods}. */
  RESERVED_PERIODS(4),

  /** Tables have {@link Companions}, such as indexes, which commits maintain. */
  COMPANIONS(4),

  /** Nodes have zones, and the command {@code ModifyNodes}. */
  ZONES(4),
  /** The commands {@code DrainNodes} and {@code ChangeNodeAddress}. */
  NODE_MAINTENANCE(4),
  /** The command {@code ChangeSettings}. */
  LIVE_SETTINGS(4),
  /** Tables have {@link Rewrites}, and partitions and columns have former ids. */
  REWRITES(4),

  /** Heartbeats carry the scanned rows of partitions, and their replies the heat. */
  PARTITION_HEAT(4),

  /** Heartbeats report failed probes, and a coordinator that keeps failing them owns no tables. */
  SUSPENDED_OWNERS(4),
  /** Heartbeats carry the cost of each table, and their replies the owners of the busy ones. */
  OWNER_ASSIGNMENTS(4),
  /** A coordinator has a peer run the queries whose cache entries that peer owns. */
  ROUTED_QUERIES(4),

  /** Coordinators list each other's sessions, and their measurements of tables and nodes. */
  CLUSTER_ACTIVITY(4),

  /** Widened columns (see {@link StoredColumns}), and the commits that they refuse. */
  WIDENED_COLUMNS(4),

  /** A table's replication factor can change, and a partition can have its own. */
  REPLICATION_CHANGES(4),

  /** {@code BUCKETS AUTO} sizes new partitions from earlier ones. */
  AUTOMATIC_BUCKETS(4),

  /** The digest in heartbeats is a sum over the tables and partitions, and so follows changes. */
  INCREMENTAL_DIGEST(4),

  /** The record {@code PurgeLabels}. */
  LABEL_PURGE(4);

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  public int getLevel() {
    return level;
  }
}
