package io.yardmaster.adoption.manifest;

import io.yardmaster.metadata.MetadataImage;

/**
 * The journal entry as of which a manifest was written. Below version 3, only the cluster is known.
 */
public record ManifestOrigin(long clusterId, long epoch, long journalIndex) {
  /** Compares epochs first, because a recovery restarts the journal's indexes. */
  public boolean isLaterThan(MetadataImage image) {
    return clusterId == image.cluster().getClusterId()
        && (epoch == image.epoch() ? journalIndex > image.journalIndex() : epoch > image.epoch());
  }
}
