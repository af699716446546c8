package io.yardmaster.adoption.check;

import com.google.protobuf.ByteString;
import io.yardmaster.common.IdRanges;
import io.yardmaster.metadata.MetadataImage;
import java.util.List;
import java.util.Locale;

/**
 * What an adoption would do. It is valid only if {@code findings} contains no error.
 *
 * @param image what the journal imports
 */
public record AdoptionPlan(
    ByteString manifestDigest,
    MetadataImage image,
    TargetState target,
    long labelCount,
    List<Finding> findings) {
  /** Returns the start of a range of txn_ids that neither the old nor the new journal uses. */
  public long getFirstEmptyTxnId() {
    return image.cluster().getFirstTxnId() - IdRanges.TRANSACTION.getRangeSize() / 2;
  }

  public String describeContents() {
    return String.format(
        Locale.ROOT,
        "%,d nodes, %,d tables, %,d partitions, %,d tablets, %,d unfinished transactions and %,d labels",
        image.nodes().size(),
        image.catalog().tables().size(),
        image.partitions().size(),
        image.partitions().values().stream()
            .mapToLong(partition -> partition.layout().getBucketCount())
            .sum(),
        image.unfinishedTransactions().size(),
        labelCount);
  }
}
