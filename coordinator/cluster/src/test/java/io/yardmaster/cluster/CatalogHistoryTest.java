package io.yardmaster.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Account;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogHistoryTest {
  private final CatalogHistory history = new CatalogHistory();

  @Test
  void returnsTheLastImageBeforeTheNextChangeOfTheAccounts() {
    Accounts changed = MetadataImage.EMPTY.accounts().withAccount(Account.getDefaultInstance());
    addImages(MetadataImage.EMPTY.accounts(), 5, 6, 7);
    addImages(changed, 8, 9);

    assertThat(LongStream.rangeClosed(4, 10).mapToObj(this::findIndex))
        .containsExactly(null, 7L, 7L, 7L, 9L, 9L, null);
  }

  @Test
  void hasNoImageForAnIndexThatASnapshotHasSkipped() {
    addImages(MetadataImage.EMPTY.accounts(), 5);
    addImages(MetadataImage.EMPTY.accounts().withAccount(Account.getDefaultInstance()), 50);

    assertThat(findIndex(20)).isNull();
  }

  private Long findIndex(long journalIndex) {
    return history.findImage(journalIndex).map(MetadataImage::journalIndex).orElse(null);
  }

  private void addImages(Accounts accounts, long... journalIndexes) {
    MetadataImage empty = MetadataImage.EMPTY;
    for (long journalIndex : journalIndexes) {
      history.addImage(
          new MetadataImage(
              journalIndex,
              empty.cluster(),
              empty.nodes(),
              empty.catalog(),
              accounts,
              empty.partitions(),
              empty.unfinishedTransactions(),
              empty.idBlocks()));
    }
  }
}
