package io.yardmaster.cluster;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.LabelLineageResolver;
import io.yardmaster.metadata.history.LabelRowState;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The {@link MetadataView} of a journal member. */
public record LocalMetadataView(
    MetadataStateMachine stateMachine, MetadataJournal<?> journal, EventLoop loop)
    implements MetadataView {
  @Override
  public MetadataImage getImage() {
    return stateMachine.getImage();
  }

  @Override
  public CompletableFuture<MetadataImage> awaitCatchUp() {
    return journal.awaitReadBarrier().thenApply(_ -> getImage());
  }

  @Override
  public CompletableFuture<MetadataImage> awaitImage(
      Predicate<MetadataImage> condition, Duration timeout) {
    CompletableFuture<MetadataImage> future = stateMachine.awaitImage(condition);
    if (!future.isDone()) {
      EventLoop.Cancellable timer =
          loop.schedule(
              timeout,
              () ->
                  future.completeExceptionally(
                      new YardmasterException(
                          ErrorCode.TIMEOUT,
                          "The metadata did not reach the expected state within %d ms"
                              .formatted(timeout.toMillis()))));
      future.whenComplete((_, _) -> timer.cancel());
    }
    return future;
  }

  @Override
  public Optional<MetadataImage> findImageWithCatalogOf(long journalIndex) {
    return stateMachine.getCatalogHistory().findImage(journalIndex);
  }

  @Override
  public Optional<LabelStatus> findLabel(long databaseId, String label) {
    return getTransactionStore().findLabel(databaseId, label);
  }

  @Override
  public Stream<LabelStatus> streamLabels(long databaseId, String prefix) {
    return getTransactionStore().streamLabels(databaseId, prefix);
  }

  @Override
  public TransactionStatus getTransaction(long txnId) {
    return getTransactionStore().getTransaction(txnId);
  }

  @Override
  public LabelRowState getLabelRowState(TransactionStatus load, Table table) {
    return getTransactionStore().getLabelRowState(load, table);
  }

  @Override
  public Predicate<TransactionStatus> createRemovedLoadFilter() {
    return new LabelLineageResolver(getTransactionStore())::isRemoved;
  }

  @Override
  public ColumnHistory getColumnHistory() {
    return stateMachine.getColumnHistory();
  }

  private TransactionStore getTransactionStore() {
    return stateMachine.getTransactionStore(getImage());
  }
}
