package io.yardmaster.metadata;

/**
 * A record, field or peer call, or a meaning of one, that an earlier release does not know. Both
 * the sender and replay use it only if {@link MetadataImage#supports} allows it (S14).
 */
public enum Feature {
  /** The command {@code PurgeRecycleBin}. */
  PURGE_RECYCLE_BIN(2),

  /** The command {@code DropUnusedPartitions}. */
  DROP_UNUSED_PARTITIONS(2),

  /** {@code Truncate} keeps a partition that no transaction has used, instead of replacing it. */
  TRUNCATE_KEEPS_UNUSED(2),

  /** A defect during replay stops the member. Below this level, it is the record's rejection. */
  STOP_ON_REPLAY_DEFECT(2);

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  public int getLevel() {
    return level;
  }
}
