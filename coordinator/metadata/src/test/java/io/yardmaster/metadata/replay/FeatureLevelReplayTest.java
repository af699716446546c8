package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.ImageEntry;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FeatureLevelReplayTest extends ReplayTestBase {
  private static final UnknownFieldSet UNKNOWN_KIND =
      UnknownFieldSet.newBuilder()
          .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @Override
  int getInitialFeatureLevel() {
    return FeatureLevel.LOWEST;
  }

  @Test
  void writesSnapshotsOfFormatOneUntilTheLevelIsRaised() throws IOException {
    assertThat(readSnapshotHeader().getFormatVersion()).isEqualTo(1);
    assertThat(readSnapshotHeader().getCluster().getFeatureLevel()).isZero();

    raiseFeatureLevel(2);

    assertThat(readSnapshotHeader().getFormatVersion()).isEqualTo(2);
  }

  @Test
  void neverLowersTheLevel() {
    raiseFeatureLevel(2);
    raiseFeatureLevel(1);

    assertThat(image.featureLevel()).isEqualTo(2);
  }

  @Test
  void stopsAtARecordOrCommandOfALaterRelease() {
    assertThatThrownBy(() -> apply(JournalRecord.newBuilder().setUnknownFields(UNKNOWN_KIND)))
        .hasMessageContaining("unknown fieldNumbers=[999]");
    assertThatThrownBy(() -> execute(Command.newBuilder().setUnknownFields(UNKNOWN_KIND)))
        .hasMessageContaining("unknown fieldNumbers=[999]");
  }

  @Test
  void stopsAtAnEntryAboveTheHighestLevel() {
    JournalEntry entry =
        JournalEntry.newBuilder().setFormatVersion(FeatureLevel.HIGHEST + 1).build();

    assertThatThrownBy(() -> JournalReplay.applyEntry(image, store, entries.size() + 1, 1, entry))
        .hasMessageContaining("formatVersion=" + (FeatureLevel.HIGHEST + 1));
  }

  @Test
  void rejectsADefectiveRecordAtLevelOneAndStopsAtLevelTwo() {
    assertThat(apply(createDefectiveRecord()).getErrorCode()).isEqualTo("INTERNAL_ERROR");

    raiseFeatureLevel(2);

    assertThatThrownBy(() -> apply(createDefectiveRecord())).hasMessageContaining("Cannot replay");
  }

  @Test
  void findsADefectiveRecordBeforeItIsJournaled() {
    raiseFeatureLevel(2);
    JournalRecord record = createDefectiveRecord().build();

    assertThatThrownBy(() -> JournalReplay.previewRecord(getTransactionStore(image), record, 0))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL_ERROR);
  }

  @Test
  void addsLabelsToTheChecksumOnlyFromLevelTwo() {
    loadVisibly("first");
    assertThat(image.cluster().getLabelChecksum()).isZero();

    raiseFeatureLevel(2);
    loadVisibly("second");

    assertThat(image.cluster().getLabelChecksum()).isNotZero();
  }

  /** Returns a table whose partition lacks its placement, which the master always supplies. */
  private static JournalRecord.Builder createDefectiveRecord() {
    JournalRecord.Builder record = JournalRecord.newBuilder();
    record
        .getCommandBuilder()
        .getCommandBuilder()
        .getCreateTableBuilder()
        .setDatabase("freight")
        .setName("defective")
        .addPartitions(defineLessThan(10));
    return record;
  }

  private ImageEntry.Header readSnapshotHeader() throws IOException {
    return ImageEntry.parseDelimitedFrom(ImageEncoder.serializeImage(image).newInput()).getHeader();
  }
}
