package io.yardmaster.cluster;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import java.util.Optional;

/**
 * The lowest feature level at which this release serves clients or acts as master. Replay reads all
 * levels, so only replay has to know the rules of lower ones.
 */
public final class MinimumFeatureLevel {
  public static final int LEVEL = 3;

  private MinimumFeatureLevel() {}

  /** A journal without an epoch is new, and gets its level with its first entry. */
  public static boolean isReached(MetadataImage image) {
    return image.featureLevel() >= LEVEL || image.epoch() == 0;
  }

  /** Returns the retryable error for a client's request, unless {@link #isReached} holds. */
  public static Optional<YardmasterException> findRejection(MetadataImage image) {
    return isReached(image)
        ? Optional.empty()
        : Optional.of(
            new YardmasterException(
                ErrorCode.UNAVAILABLE,
                "The cluster is at feature level %d, and this release serves from level %d. The level rises once every coordinator in SHOW FRONTENDS runs this release: upgrade, start or drop the others"
                    .formatted(image.featureLevel(), LEVEL)));
  }

  static MetadataImage requireReached(MetadataImage image) {
    Optional<YardmasterException> rejection = findRejection(image);
    if (rejection.isPresent()) {
      throw rejection.get();
    }
    return image;
  }
}
