package io.yardmaster.master.heat;

/**
 * The writes and scans of one partition: either totals, or rates per second.
 *
 * @param versions the rowsets that one replica gets, averaged over the buckets
 * @param writtenBytes estimated by {@link RowSizes}, for one replica of all buckets
 * @param scannedRows in all buckets
 */
public record Traffic(double versions, double writtenBytes, double scannedRows) {
  public static final Traffic NONE = new Traffic(0, 0, 0);

  // What one core of a node writes, with compaction, and scans.
  static final double NODE_BYTES_PER_SECOND = 32e6;
  private static final double NODE_ROWS_PER_SECOND = 20e6;

  /**
   * Returns the load that these rates put on one replica's node. A load of 1 saturates the node's
   * compaction or one of its cores.
   *
   * @param rowsetCapacity the rowsets that the node merges per second
   */
  double getReplicaLoad(int bucketCount, int replicationFactor, double rowsetCapacity) {
    return versions / rowsetCapacity
        + writtenBytes / bucketCount / NODE_BYTES_PER_SECOND
        + scannedRows / bucketCount / replicationFactor / NODE_ROWS_PER_SECOND;
  }

  Traffic plus(Traffic other) {
    return new Traffic(
        versions + other.versions,
        writtenBytes + other.writtenBytes,
        scannedRows + other.scannedRows);
  }

  Traffic times(double factor) {
    return new Traffic(versions * factor, writtenBytes * factor, scannedRows * factor);
  }

  Traffic max(Traffic other) {
    return new Traffic(
        Math.max(versions, other.versions),
        Math.max(writtenBytes, other.writtenBytes),
        Math.max(scannedRows, other.scannedRows));
  }
}
