package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedRedoLogReplayTest extends ReplayTestBase {

  @Test
  void purgesSealedLogWithItsLastPrecommit() {
    LoggedRows rows = writeLog();
    TransactionStatus first = commit(newPrecommit("first", rows));
    TransactionStatus second = commit(newPrecommit("second", rows));
    abort(getLogTxnId(rows));
    image = ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image));

    abort(first.getTxnId());
    assertThat(SharedRedoLogs.areExtentsVisible(image, rows)).isTrue();
    Commit.Builder secondPhase = newCommit("second", 1, 2, 3);
    secondPhase.getLabelsBuilder(0).setPrecommitTxnId(second.getTxnId());

    assertThat(commit(secondPhase).getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(image.cluster().getPrecommitRedoLogsList()).isEmpty();
    assertThat(image.partitions().values()).noneMatch(PrecommitRedoLogs::isRedoLog);
    assertThat(image.cluster().getJournaledPrecommitBytes()).isZero();
  }

  @Test
  void keepsUnreferencedLogUntilItIsSealed() {
    LoggedRows rows = writeLog();

    abort(commit(newPrecommit("first", rows)).getTxnId());

    assertThat(commit(newPrecommit("second", rows)).getState())
        .isEqualTo(TransactionState.PRECOMMITTED);
  }

  @Test
  void refusesPrecommitWhoseRowsAreNotVisibleOrPurged() {
    LoggedRows rows = writeLog();
    LoggedRows.Builder laterRows = rows.toBuilder();
    laterRows.getExtentsBuilder(0).setVersion(PrecommitRedoLogs.VERSION + 1);

    TransactionStatus early = commit(newPrecommit("early", laterRows.build()));
    abort(getLogTxnId(rows));
    TransactionStatus late = commit(newPrecommit("late", rows));

    assertThat(List.of(early, late))
        .extracting(TransactionStatus::getState)
        .containsOnly(TransactionState.ABORTED);
  }

  @Test
  void relocationPurgesPreviousLog() {
    LoggedRows rows = writeLog();
    long txnId = commit(newPrecommit("survivor", rows)).getTxnId();
    abort(getLogTxnId(rows));
    LoggedRows copy = writeLog();

    assertThat(relocateRows(txnId, copy).getErrorCode()).isEmpty();
    abort(getLogTxnId(copy));

    assertThat(image.unfinishedTransactions().get(txnId).getLoggedRows()).isEqualTo(copy);
    assertThat(image.cluster().getPrecommitRedoLogsList())
        .extracting(PrecommitRedoLog::getTxnId)
        .containsExactly(getLogTxnId(copy));
  }

  @Test
  void refusesRelocationToOtherBytesOrOfDecidedLoad() {
    long txnId = commit(newPrecommit("label", writeLog())).getTxnId();
    LoggedRows copy = writeLog();
    LoggedRows purgedCopy = writeLog();
    abort(getLogTxnId(purgedCopy));

    Outcome otherStream = relocateRows(txnId, copy.toBuilder().setStreamId(8).build());
    Outcome otherSize =
        relocateRows(txnId, copy.toBuilder().addExtents(copy.getExtents(0)).build());
    Outcome purged = relocateRows(txnId, purgedCopy);
    abort(txnId);
    Outcome decided = relocateRows(txnId, copy);

    assertThat(List.of(otherStream, otherSize, purged, decided))
        .extracting(Outcome::getErrorCode)
        .containsOnly("CONFLICT");
  }

  /** Returns a stream in the first visible version of a new log. */
  private LoggedRows writeLog() {
    long logTxnId = newCommit("unused").getTxnId();
    Command.Builder command = Command.newBuilder();
    command
        .getCreatePrecommitRedoLogBuilder()
        .setTxnId(logTxnId)
        .setPartitionId(getPartition("p10").id())
        .setIsShared(true);
    long partitionId = execute(command).getObjectId();
    JournalRecord.Builder creation = JournalRecord.newBuilder();
    creation.getReplicasCreatedBuilder().addPartitionIds(partitionId);
    apply(creation);
    Commit.Builder write =
        newCommit("unused", 1, 2, 3).clearLabels().setTableId(PrecommitRedoLogs.TABLE_ID);
    write.getPartitionsBuilder(0).setPartitionId(partitionId);
    markVisible(commit(write).getTxnId(), image.journalIndex());
    LoggedRows.Builder rows = LoggedRows.newBuilder().setStreamId(7);
    rows.addExtentsBuilder()
        .setRedoLogTxnId(logTxnId)
        .setVersion(PrecommitRedoLogs.VERSION)
        .setByteCount(100);
    return rows.build();
  }

  private Commit.Builder newPrecommit(String label, LoggedRows rows) {
    return newCommit(label)
        .clearStaged()
        .setPrecommitTimeoutMillis(1_000)
        .setRows(ByteString.copyFromUtf8("columns"))
        .setLoggedRows(rows);
  }

  private Outcome relocateRows(long txnId, LoggedRows rows) {
    Command.Builder command = Command.newBuilder();
    command.getRelocateLoggedRowsBuilder().setTxnId(txnId).setRows(rows);
    return execute(command);
  }

  private static long getLogTxnId(LoggedRows rows) {
    return rows.getExtents(0).getRedoLogTxnId();
  }
}
