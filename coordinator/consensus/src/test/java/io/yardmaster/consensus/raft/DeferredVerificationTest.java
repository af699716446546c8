package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.storage.DamagedFileException;
import io.yardmaster.consensus.storage.SnapshotVerifier;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damage in a file that successive snapshots share, as they do those of the label index. */
class DeferredVerificationTest extends JournalFixture {
  private static final long LARGE_FILE_BYTES = SnapshotVerifier.MAX_UNDEFERRED_BYTES + 1;

  @BeforeEach
  void takeSnapshotsOften() {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "50");
  }

  @Test
  void stopsOnDamageInLargeFileAndRepairsItAtNextStart() throws IOException {
    TestMember follower = listOthers(startCluster(3)).getFirst();
    damageSharedFile(follower, LARGE_FILE_BYTES);

    restartWithoutSharedFile(follower);
    assertThat(follower.takeFatalError()).isInstanceOf(DamagedFileException.class);
    restartWithoutSharedFile(follower);

    assertNothingLost();
    assertThat(listFiles(follower.journalDirectory.root(), "damaged-*")).hasSize(1);
  }

  @Test
  void repairsDamageInSmallFileWithoutStopping() throws IOException {
    TestMember follower = listOthers(startCluster(3)).getFirst();
    damageSharedFile(follower, 100);

    restartWithoutSharedFile(follower);

    assertNothingLost();
    assertThat(listFiles(follower.journalDirectory.root(), "damaged-*")).hasSize(1);
  }

  @Test
  void stopsLeaderWhoseReplacementSnapshotIsDamagedToo() throws IOException {
    TestMember leader = startCluster(1);
    damageSharedFile(leader, 100);

    startNewMember(MemberRole.OBSERVER);

    assertThat(leader.takeFatalError()).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void stopsInsteadOfCertifyingDamagedFile() throws IOException {
    TestMember follower = listOthers(startCluster(3)).getFirst();
    assertNothingLost();
    Files.write(follower.getSharedFile(), new byte[ListStateMachine.DAMAGED_FILE_BYTES]);

    appendLines(50);

    assertThat(follower.takeFatalError()).isInstanceOf(DamagedFileException.class);
    assertThat(listSnapshots(follower)).isEmpty();
    restartWithoutSharedFile(follower);
    assertNothingLost();
  }

  private void damageSharedFile(TestMember member, long fileBytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(member.getSharedFile().toFile(), "rw")) {
      file.setLength(fileBytes);
    }
    appendUntilNextSnapshot(member);
    appendUntilNextSnapshot(member);
    Files.write(member.getSharedFile(), new byte[] {1}, StandardOpenOption.WRITE);
  }

  private static void restartWithoutSharedFile(TestMember member) throws IOException {
    member.kill();
    Files.deleteIfExists(member.getSharedFile());
    member.start();
  }
}
