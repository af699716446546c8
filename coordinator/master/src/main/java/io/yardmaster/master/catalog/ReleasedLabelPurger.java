package io.yardmaster.master.catalog;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.PurgeLabels;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the labels that CLEAN LABEL has released by a rule, and then the rule. The deletions are
 * journaled, because replay reads a released label to refuse a repeated attempt.
 */
public final class ReleasedLabelPurger {
  /**
   * A release is purged after one to two intervals, when no attempt of its loads is still under
   * way.
   */
  private static final Duration INTERVAL = Duration.ofMinutes(30);

  /**
   * With the pause after each page, this keeps the journal and the background thread mostly free.
   */
  private static final int LABELS_PER_PAGE = 100;

  private static final Duration PAGE_PAUSE = Duration.ofMillis(20);

  /** {@code lastLabel} is null in the last page of a database. */
  private record Page(List<String> releasedLabels, @Nullable String lastLabel) {}

  private final MasterContext masterContext;

  public ReleasedLabelPurger(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  public void start() {
    MetadataImage image = masterContext.getImage();
    List<Database> databases =
        image.catalog().databases().values().stream()
            .filter(
                database ->
                    image.supports(Feature.LABEL_PURGE) && !database.labelReleases().isEmpty())
            .toList();
    masterContext.schedule(INTERVAL, () -> purgeNextDatabase(databases.iterator()));
  }

  private void purgeNextDatabase(Iterator<Database> databases) {
    if (databases.hasNext()) {
      purgeLabelsAfter(databases.next(), "", () -> purgeNextDatabase(databases));
    } else {
      start();
    }
  }

  private void purgeLabelsAfter(Database database, String previousLabel, Runnable onFinished) {
    TransactionStore transactions = masterContext.getTransactionStore();
    masterContext.computeInBackground(
        () -> readPage(transactions, database, previousLabel),
        page -> {
          PurgeLabels.Builder record =
              PurgeLabels.newBuilder()
                  .setDatabaseId(database.id())
                  .addAllLabels(page.releasedLabels());
          String lastLabel = page.lastLabel();
          if (lastLabel == null) {
            record.setFinishedReleaseIndex(database.labelReleases().getLast().getJournalIndex());
            masterContext.propose(
                JournalRecord.newBuilder().setPurgeLabels(record), _ -> onFinished.run());
            return;
          }
          Runnable continuation =
              () ->
                  masterContext.schedule(
                      PAGE_PAUSE, () -> purgeLabelsAfter(database, lastLabel, onFinished));
          if (page.releasedLabels().isEmpty()) {
            continuation.run();
          } else {
            masterContext.propose(
                JournalRecord.newBuilder().setPurgeLabels(record), _ -> continuation.run());
          }
        });
  }

  private static Page readPage(
      TransactionStore transactions, Database database, String previousLabel) {
    List<LabelStatus> labels =
        transactions
            .streamStoredLabelsAfter(database.id(), previousLabel)
            .limit(LABELS_PER_PAGE)
            .toList();
    return new Page(
        labels.stream()
            .filter(label -> transactions.includesLabel(database.labelReleases(), label))
            .map(LabelStatus::getLabel)
            .toList(),
        labels.size() < LABELS_PER_PAGE ? null : labels.getLast().getLabel());
  }
}
