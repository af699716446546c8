package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class LabelReplayTest extends ReplayTestBase {

  @Test
  void forcedReleaseKeepsUnfinishedAndLaterLabels() {
    loadVisibly("visible");
    long committedId = commit(newCommit("committed", 1, 2, 3)).getTxnId();
    commit(newCommit("precommitted", 1, 2, 3).setPrecommitTimeoutMillis(1000));
    MetadataImage beforeRelease = image;

    releaseLabels(newRelease().setForce(true));
    Outcome singleRelease = releaseLabels(newRelease().setForce(true).setLabel("committed"));
    markVisible(committedId, image.journalIndex());
    loadVisibly("later");
    releaseLabels(newRelease());

    assertThat(singleRelease.getErrorCode()).isEqualTo("INVALID_TRANSACTION_STATE");
    assertThat(listLabels(image)).containsExactly("committed", "later", "precommitted");
    assertThat(listLabels(beforeRelease)).contains("visible");
  }

  @Test
  void releaseWithoutForceWaitsUntilTableIsPurged() {
    loadVisibly("a");
    execute(Command.newBuilder().setDropTable(Command.DropTable.newBuilder().setTableId(tableId)));

    releaseLabels(newRelease());
    purgeTable();
    assertThat(listLabels(image)).containsExactly("a");

    releaseLabels(newRelease());
    assertThat(listLabels(image)).isEmpty();
  }

  @Test
  void replacementKeepsLabelsOfPurgedTableAcrossSnapshot() {
    loadVisibly("a");
    long newTableId = createTable("staging").getObjectId();
    execute(
        Command.newBuilder()
            .setSwapTables(
                Command.SwapTables.newBuilder()
                    .setTableId(tableId)
                    .setOtherTableId(newTableId)
                    .setDropTable(true)));
    purgeTable();

    releaseLabels(newRelease());

    MetadataImage restored =
        ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image));
    assertThat(restored.catalog().databases()).isEqualTo(image.catalog().databases());
    assertThat(restored.catalog().getTable(newTableId).events().getReplaceIndex()).isPositive();
    assertThat(listLabels(restored)).containsExactly("a");
    assertThat(getTransactionStore(restored).streamLabelsAfter(databaseId, ""))
        .map(ExportedLabel::getTableId)
        .containsExactly(newTableId);
  }

  private void purgeTable() {
    apply(JournalRecord.newBuilder().setPurge(image.catalog().recycleBin().get(tableId)));
  }

  private static Command.ReleaseLabels.Builder newRelease() {
    return Command.ReleaseLabels.newBuilder().setDatabase("freight");
  }

  private Outcome releaseLabels(Command.ReleaseLabels.Builder release) {
    return execute(Command.newBuilder().setReleaseLabels(release));
  }

  private List<String> listLabels(MetadataImage pinnedImage) {
    return getTransactionStore(pinnedImage)
        .streamLabelsAfter(databaseId, "")
        .map(ExportedLabel::getLabel)
        .toList();
  }
}
