package io.yardmaster.adoption.manifest;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;

/**
 * The journal entry as of which a manifest was written. Below version 3, only the cluster is known.
 */
public record ManifestOrigin(int formatVersion, long clusterId, long epoch, long journalIndex) {
  /** Compares epochs first, because a recovery restarts the journal's indexes. */
  public boolean isLaterThan(MetadataImage image) {
    return clusterId == image.cluster().getClusterId()
        && (epoch == image.epoch() ? journalIndex > image.journalIndex() : epoch > image.epoch());
  }

  /** Throws if the cluster of {@code image} would discard a part of the manifest's state. */
  public void checkFeatureLevel(MetadataImage image) {
    String operation = "A manifest of format_version=" + formatVersion;
    if (formatVersion == ManifestLine.LATEST_FORMAT_VERSION) {
      image.requireFeature(Feature.MANIFEST_VERSION_4, operation);
    } else if (formatVersion == ManifestLine.LEVEL_3_FORMAT_VERSION) {
      image.requireFeature(Feature.MANIFEST_VERSION_3, operation);
    } else if (formatVersion == ManifestLine.FINAL_FORMAT_VERSION) {
      image.requireFeature(Feature.FINAL_CUT_OVER, operation);
    }
  }
}
