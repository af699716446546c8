package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.MemberRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotCopyTest extends JournalFixture {
  private TestMember voter;

  @BeforeEach
  void startVoterWithTruncatedLog() throws IOException {
    settings =
        settings
            .with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "20")
            .with(ConsensusSettings.CATCH_UP_LOG_BYTES, "1");
    voter = startCluster(1);
    Files.writeString(voter.getSharedFile(), "labels");
    truncateLog();
  }

  @Test
  void interruptedCopyKeepsCompleteFilesAndDiscardsOthers() throws IOException {
    TestMember observer = startNewMember(MemberRole.VOTER);
    // The file table, and two of the three files.
    observer.limitCopiedFiles(3);
    runOnLeader(journal -> journal.addMember(observer.address, MemberRole.OBSERVER));
    waitUntil(
        "the first copy has failed",
        () -> observer.getCopiedFileNames().size() == 3 && voter.getSentSnapshotCount() > 1);
    observer.kill();
    assertThat(observer.getCopiedFileNames()).contains("state/shared");
    Path partialCopy = observer.journalDirectory.snapshotsDirectory().resolve("temp");
    Files.createDirectories(partialCopy.resolve("state/nested"));
    Files.writeString(partialCopy.resolve("state/nested/lines"), "incomplete");
    Files.writeString(partialCopy.resolve("state/obsolete"), "of an earlier snapshot");

    observer.limitCopiedFiles(Integer.MAX_VALUE);
    observer.start();

    assertNothingLost();
    assertThat(observer.getCopiedFileNames()).containsOnlyOnce("state/shared");
    assertThat(listSnapshots(observer).getLast().resolve("state/obsolete")).doesNotExist();
  }

  @Test
  void secondCopyOmitsUnchangedFiles() {
    TestMember observer = startNewMember(MemberRole.VOTER);
    observer.kill();
    observer.putSetting(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "1000");
    observer.start();
    runOnLeader(journal -> journal.addMember(observer.address, MemberRole.OBSERVER));
    assertNothingLost();
    observer.kill();
    truncateLog();

    observer.start();

    assertNothingLost();
    assertThat(observer.getCopiedFileNames()).filteredOn("manifest"::equals).hasSizeGreaterThan(1);
    assertThat(observer.getCopiedFileNames()).containsOnlyOnce("state/shared");
  }

  private void truncateLog() {
    appendUntilNextSnapshot(voter);
    appendUntilNextSnapshot(voter);
  }
}
