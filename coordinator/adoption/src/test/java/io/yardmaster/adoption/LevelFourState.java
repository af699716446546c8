package io.yardmaster.adoption;

import static com.google.common.collect.Iterables.getOnlyElement;
import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.yardmaster.ingest.precommit.JournaledRowsCodec;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.CopyState;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.routineload.proto.JobDefinition;
import io.yardmaster.statement.proto.RewriteState;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Checks what {@code create_level_4_state} of the script {@code create-fixture} has stored. */
record LevelFourState(MetadataImage image, String databaseName) {
  /** One was created before the fixture's snapshot, and the other after it. */
  static final List<String> DATABASE_NAMES = List.of("in_snapshot", "in_tail");

  void assertJournaled(TransactionStore history) throws IOException {
    assertThat(image.featureLevel()).isEqualTo(4);
    assertCommonState(Job.State.PAUSED);
    assertThat(PrecommitRedoLogs.findRedoLog(image, getPrecommit("staged").getStatus().getTxnId()))
        .isPresent();
    assertIndexSegment();
    assertUnfinishedRewrite();
    assertCopySources();
    assertThat(getPartition("pending").writes().commitLogIds())
        .singleElement()
        .matches(id -> CommitLogs.isCommitLog(image.getPartition(id)));
    assertThat(history.streamLabels(getDatabaseId(), ""))
        .extracting(LabelStatus::getLabel, LabelStatus::getState)
        .contains(
            tuple("committed", TransactionState.VISIBLE),
            tuple("journaled", TransactionState.PRECOMMITTED),
            tuple("logged", TransactionState.PRECOMMITTED),
            tuple("staged", TransactionState.PRECOMMITTED),
            tuple("two_tables", TransactionState.VISIBLE));
    LabelStatus label = history.findLabel(getDatabaseId(), "two_tables").orElseThrow();
    assertThat(label.getTableId()).isEqualTo(getTable("orders").id());
    assertThat(label.getOtherTableIdsList()).containsExactly(getTable("items").id());
  }

  /** A manifest has no index segments or copy sources, and cancels an unfinished rewrite. */
  void assertExported(List<ExportedLabel> labels) throws IOException {
    assertCommonState(Job.State.CANCELLED);
    assertThat(getPartition("pending").writes().commitLogIds()).hasSize(1);
    assertThat(labels)
        .filteredOn(label -> label.getDatabaseId() == getDatabaseId())
        .extracting(
            ExportedLabel::getLabel,
            ExportedLabel::getCommitted,
            ExportedLabel::getReplacedTableIdsList)
        .contains(
            tuple("committed", true, List.of()),
            tuple("journaled", false, List.of()),
            tuple("logged", false, List.of()),
            tuple("staged", false, List.of()),
            tuple("two_tables", true, List.of(getTable("items").id())));
  }

  private void assertCommonState(Job.State rewriteState) throws IOException {
    assertPrecommits();
    assertJobs(rewriteState);
    assertColumns();

    ViewDefinition view = image.catalog().getDatabase(databaseName).views().get("named");
    assertThat(view.getChecksColumnPairs()).isTrue();
    assertThat(view.getColumnPairsList()).containsExactly("c=code", "k=id", "n=pieces");

    assertThat(getTable("replaced").definition().getDistribution().getIsAutomatic()).isTrue();
    assertThat(getPartition("replaced").getTargetReplicationFactor()).isEqualTo(2);

    StorageNode node =
        image.nodes().values().stream()
            .filter(candidate -> candidate.getZone().equals(databaseName))
            .collect(onlyElement());
    assertThat(node.getDrained()).isTrue();
    assertThat(node.getRepairPostponedUntilMillis())
        .isGreaterThan(getJob("feed").getCreateTimeMillis());
  }

  private void assertPrecommits() {
    assertThat(getPartition("pending").visibleVersion()).isEqualTo(2);
    assertThat(
            getOnlyElement(
                    JournaledRowsCodec.decodeSecondPhase(
                            getPrecommit("journaled"),
                            image,
                            /* attemptId= */ 1,
                            /* deadlineNanos= */ 0)
                        .rows()
                        .batches()
                        .values())
                .getRow(0))
        .containsExactly(1L);

    LoggedRows rows = getPrecommit("logged").getLoggedRows();
    assertThat(rows.getStreamId()).isNotZero();
    assertThat(rows.getRowBytes()).isGreaterThanOrEqualTo(1000 * Long.BYTES);
    LoggedRows.Extent extent = getOnlyElement(rows.getExtentsList());
    assertThat(extent.getVersion()).isGreaterThan(Partition.INITIAL_VERSION);
    assertThat(extent.getByteCount()).isPositive();
    assertThat(SharedRedoLogs.findRedoLog(image.cluster(), extent).orElseThrow().getIsShared())
        .isTrue();

    UnfinishedTransaction staged = getPrecommit("staged");
    assertThat(staged.getRows()).isEmpty();
    assertThat(PrecommitRedoLogs.findIndex(image.cluster(), staged.getStatus().getTxnId()))
        .isNotNegative();
  }

  private void assertJobs(Job.State rewriteState) throws IOException {
    assertThat(List.of(getJob("feed"), getJob("orders"), getJob("rewritten"), getJob("items")))
        .extracting(Job::getKind, Job::getState)
        .containsExactly(
            tuple("ROUTINE_LOAD", Job.State.PAUSED),
            tuple("INDEX_BUILD", Job.State.SUCCEEDED),
            tuple("REWRITE", Job.State.SUCCEEDED),
            tuple("REWRITE", rewriteState));
    Job feed = getJob("feed");
    assertThat(feed.getName()).isEqualTo("feed_job");
    assertThat(feed.getIsStream()).isTrue();
    assertThat(feed.getSourceOffsetsMap()).isEqualTo(Map.of("0", 3L));
    assertThat(feed.getStreamState().getRowCount()).isEqualTo(3);
    assertThat(feed.getStreamState().getSourceEpochsMap()).isEqualTo(Map.of("0", 0));

    JobDefinition source = JobDefinition.parseFrom(feed.getDefinition());
    assertThat(source.getTopic()).isEqualTo(databaseName);
    assertThat(source.getUser()).isEqualTo("root");
    assertThat(source.getPropertiesMap()).containsEntry("strict_mode", "true");
    RewriteState rewrite =
        RewriteState.parseFrom(JobProgress.parseFrom(getJob("items").getProgress()).getState());
    assertThat(rewrite.getCopiedRowCount()).isOne();
    assertThat(rewrite.getTargetsOrThrow(getPartition("items").id()).getSourceVersion())
        .isEqualTo(2);
  }

  private void assertColumns() {
    Table orders = getTable("orders");
    Column pieces = orders.findColumn("pieces").orElseThrow().getColumn();
    assertThat(StoredColumns.listGenerations(pieces))
        .extracting(column -> column.getType().getKind().name())
        .containsExactly("INT", "BIGINT");
    assertThat(StoredColumns.findMarker(pieces)).isPresent();
    assertThat(orders.definition().getIndexedColumnIdsList()).containsExactly(2);

    assertThat(getTable("rewritten").findColumn("id").orElseThrow().getFormerIdsList())
        .containsExactly(0);
    assertThat(getPartition("rewritten").definition().getFormerIdsList()).hasSize(1);
  }

  private void assertIndexSegment() {
    Companion index = getOnlyElement(getTable("orders").companions());
    assertThat(index.getIndexedColumnId()).isEqualTo(2);
    assertThat(Companions.isComplete(index, getPartition("orders").id())).isTrue();
    Companion.Segment segment = getOnlyElement(index.getSegmentsList());
    assertThat(segment.getBasePartitionIdsList()).containsExactly(getPartition("orders").id());
    assertThat(image.getPartition(segment.getPartitionId()).visibleVersion()).isEqualTo(2);
  }

  private void assertUnfinishedRewrite() {
    Rewrite rewrite = image.catalog().rewrites().find(getTable("items").id()).orElseThrow();
    assertThat(rewrite.getJobId()).isEqualTo(getJob("items").getId());
    assertThat(rewrite.getBucketCount()).isEqualTo(2);
    Partition target = image.getPartition(rewrite.getTargetIdsOrThrow(getPartition("items").id()));
    assertThat(target.layout().getTablets()).hasSize(2);
  }

  private void assertCopySources() {
    long sourceId = getTable("items").id();
    CopyState copy = getPartition("copied").writes().copyState();
    long firstCopyIndex = getTable("copied").events().getRemovedSourceIndexesOrThrow(sourceId);
    assertThat(getTable("copied").events().getRemovedFirstLoadIndex()).isEqualTo(firstCopyIndex);
    assertThat(copy.getSourceIndexesOrThrow(sourceId))
        .isStrictlyBetween(firstCopyIndex, copy.getResetIndex());
    assertThat(getPartition("copied").writes().lastLoadIndex()).isEqualTo(copy.getResetIndex());
    assertThat(getTable("replaced").events().getPredecessorLoadIndex())
        .isPositive()
        .isEqualTo(getPartition("swapped").writes().lastLoadIndex());
  }

  private long getDatabaseId() {
    return image.catalog().getDatabase(databaseName).id();
  }

  private Table getTable(String name) {
    return image.catalog().getTable(databaseName, name);
  }

  private Partition getPartition(String tableName) {
    return image.getPartition(getOnlyElement(getTable(tableName).partitions().getEntries()).id());
  }

  private Job getJob(String tableName) {
    return image.jobs().values().stream()
        .filter(job -> job.getTableId() == getTable(tableName).id())
        .collect(onlyElement());
  }

  private UnfinishedTransaction getPrecommit(String label) {
    return image.unfinishedTransactions().values().stream()
        .filter(transaction -> transaction.getStatus().getDatabaseId() == getDatabaseId())
        .filter(transaction -> transaction.getStatus().getFirstLabel().equals(label))
        .collect(onlyElement());
  }
}
