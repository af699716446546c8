package io.yardmaster.metadata;

/**
 * A record, field or peer call, or a meaning of one, that an earlier release does not know. Both
 * the sender and replay use it only if {@link MetadataImage#supports} allows it (S14).
 */
public enum Feature {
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
