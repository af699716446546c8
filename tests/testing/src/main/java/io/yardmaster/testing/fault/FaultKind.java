package io.yardmaster.testing.fault;

/** The faults that {@link RandomFaults} draws from. */
public enum FaultKind {
  KILL,
  PAUSE,
  SLOW_PROCESS,
  /** Nothing passes between the member and any other. */
  ISOLATE,
  CUT_FROM_COORDINATORS,
  CUT_FROM_NODES,
  /** The member still receives. */
  BLOCK_OUTBOUND,
  /** The member still sends. */
  BLOCK_INBOUND,
  SLOW_LINKS,
  SKEW_CLOCK,
  FILL_DISK,
  WIPE_DISK,
  ROLL_BACK_DISK,
  CORRUPT_DISK;

  /** A member on a full disk exits as soon as it writes. */
  boolean endsProcess() {
    return this == KILL || this == SKEW_CLOCK || this == FILL_DISK || destroysData();
  }

  /** The promises cover one such fault per tier at a time, so the next one waits for repair. */
  public boolean destroysData() {
    return this == WIPE_DISK || this == ROLL_BACK_DISK || this == CORRUPT_DISK;
  }
}
