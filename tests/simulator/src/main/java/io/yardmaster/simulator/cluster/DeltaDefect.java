package io.yardmaster.simulator.cluster;

import java.util.List;

/** Maps each version whose delta a cache asks for to the versions whose deltas it gets. */
public enum DeltaDefect {
  NONE,
  /** Every eighth delta is left out. */
  DROPPED,
  /** Every eighth delta comes twice. */
  REPEATED,
  /** Every eighth delta is exchanged with the next, so only an answer between the two is wrong. */
  MISORDERED;

  private static final int PERIOD = 8;

  List<Long> mapVersion(long version) {
    long phase = version % PERIOD;
    return switch (this) {
      case NONE -> List.of(version);
      case DROPPED -> phase == 0 ? List.of() : List.of(version);
      case REPEATED -> phase == 0 ? List.of(version, version) : List.of(version);
      case MISORDERED -> List.of(phase < 2 ? version ^ 1 : version);
    };
  }
}
