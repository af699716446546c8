package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import java.util.List;

/** The conditions under which an operator may raise the feature level (S14). */
public final class FeatureLevelChange {
  private FeatureLevelChange() {}

  /**
   * Returns false if {@code image} is at {@code level} already, and true if it can be raised.
   *
   * @throws YardmasterException if {@code level} is invalid, or a member may not support it
   */
  public static boolean isRequired(
      MetadataImage image, int level, List<CoordinatorStatus> members) {
    if (level < image.featureLevel() || level > FeatureLevel.HIGHEST) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid feature level %d: the cluster is at level %d, which cannot be lowered, and this release supports up to %d"
              .formatted(level, image.featureLevel(), FeatureLevel.HIGHEST));
    }
    if (level == image.featureLevel()) {
      return false;
    }
    for (CoordinatorStatus member : members) {
      if (!member.getAlive() || getMaxLevel(member) < level) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "Cannot raise the feature level to %d: coordinator %s %s"
                .formatted(
                    level,
                    member.getRpcAddress(),
                    member.getAlive()
                        ? "supports only level %d; upgrade it".formatted(getMaxLevel(member))
                        : "is not alive; start it or drop it"));
      }
    }
    return true;
  }

  /** Returns the highest level that the release of {@code member} supports. */
  public static int getMaxLevel(CoordinatorStatus member) {
    return Math.max(FeatureLevel.LOWEST, member.getMaxFeatureLevel());
  }
}
