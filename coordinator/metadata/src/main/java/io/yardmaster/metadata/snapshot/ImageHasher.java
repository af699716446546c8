package io.yardmaster.metadata.snapshot;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MapDifferences;
import io.yardmaster.metadata.MetadataImage;
import java.util.function.ToLongFunction;
import org.pcollections.PSortedMap;

/**
 * Hashes images, in time proportional to the tables and partitions that differ from the last one.
 * The result depends only on the image. Used by one thread at a time.
 */
public final class ImageHasher {
  private MetadataImage previousImage = MetadataImage.EMPTY;

  /** Over the tables and partitions of {@link #previousImage}. */
  private long hashSum;

  public long hashImage(MetadataImage image) {
    if (!image.supports(Feature.INCREMENTAL_DIGEST)) {
      return ImageEncoder.hashImage(image);
    }
    updateSum(previousImage.catalog().tables(), image.catalog().tables(), ImageEncoder::hashTable);
    updateSum(previousImage.partitions(), image.partitions(), ImageEncoder::hashPartition);
    previousImage = image;
    return hashSum + ImageEncoder.hashWithoutTables(image);
  }

  private <V> void updateSum(
      PSortedMap<Long, V> before, PSortedMap<Long, V> after, ToLongFunction<V> computeHash) {
    MapDifferences.forEachDifference(
        before,
        after,
        (_, oldValue, newValue) -> {
          hashSum -= oldValue == null ? 0 : computeHash.applyAsLong(oldValue);
          hashSum += newValue == null ? 0 : computeHash.applyAsLong(newValue);
        });
  }
}
