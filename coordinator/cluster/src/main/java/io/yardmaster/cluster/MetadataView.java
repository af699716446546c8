package io.yardmaster.cluster;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.LabelRowState;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * This coordinator's copy of the metadata. Thread-safe. Futures may complete on the journal's
 * threads, so dependent actions must be short.
 */
public interface MetadataView {
  /** Returns the latest local image, which may lag behind the master's. */
  MetadataImage getImage();

  /**
   * Returns an image that has every change acknowledged before this call (S8). Fails with {@code
   * UNAVAILABLE} below the {@link MinimumFeatureLevel}.
   */
  default CompletableFuture<MetadataImage> awaitReadBarrier() {
    return awaitCatchUp().thenApply(MinimumFeatureLevel::requireReached);
  }

  /** Like {@link #awaitReadBarrier}, at any feature level: for what an upgrade itself needs. */
  CompletableFuture<MetadataImage> awaitCatchUp();

  /**
   * Returns the first local image that satisfies {@code condition}, or fails with {@code TIMEOUT}.
   * The condition runs after each journal entry, so it must be cheap.
   */
  CompletableFuture<MetadataImage> awaitImage(Predicate<MetadataImage> condition, Duration timeout);

  /**
   * Returns the newest image, at or after {@code journalIndex}, that has the catalog and the
   * accounts of that index. It is empty if the local image is older, or they changed long ago.
   */
  default Optional<MetadataImage> findImageWithCatalogOf(long journalIndex) {
    return Optional.of(getImage()).filter(image -> image.journalIndex() == journalIndex);
  }

  /**
   * Looks a label up in the local index, which may lag like {@link #getImage}. A miss is normally
   * answered by a Bloom filter; a hit on an old label can read the disk.
   */
  Optional<LabelStatus> findLabel(long databaseId, String label);

  /** Returns the labels that start with {@code prefix}, lazily and in byte order. */
  Stream<LabelStatus> streamLabels(long databaseId, String prefix);

  /** Returns the local state of a transaction, which is {@code UNKNOWN} before its outcome. */
  TransactionStatus getTransaction(long txnId);

  /** Returns whether {@code table} has the rows of {@code load}, by the local image. */
  LabelRowState getLabelRowState(TransactionStatus load, Table table);

  /** Returns a test of whether DDL has removed all rows of a load, for one scan of labels. */
  default Predicate<TransactionStatus> createRemovedLoadFilter() {
    return load -> getImage().catalog().findTable(load.getTableId()).isEmpty();
  }

  /** Returns the current end of the history, from which all later column DDL can be read. */
  default ColumnHistory getColumnHistory() {
    return new ColumnHistory(0, /* command= */ null);
  }
}
