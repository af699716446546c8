package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.storage.JournalDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;

/** Observes, through the flight recorder, the fsyncs that the Raft library omits. */
class FileSyncTest extends JournalFixture {
  @Test
  void syncsDirectoriesAndSavedAndCopiedSnapshots() {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "20");
    Set<String> syncedPaths = ConcurrentHashMap.newKeySet();
    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(
          "jdk.FileForce", event -> syncedPaths.add(String.valueOf(event.getString("path"))));
      recording.startAsync();
      TestMember voter = startCluster(1);
      appendUntilNextSnapshot(voter);
      appendUntilNextSnapshot(voter);
      settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "1000");
      startNewMember(MemberRole.OBSERVER);
      assertNothingLost();
      recording.stop();
    }

    JournalDirectory voterFiles = members.getFirst().journalDirectory;
    assertThat(syncedPaths)
        .contains(
            members.getFirst().dataDirectory.toString(),
            voterFiles.root().toString(),
            voterFiles.snapshotsDirectory().toString());
    for (Path snapshot :
        List.of(
            voterFiles.snapshotsDirectory().resolve("temp"),
            listSnapshots(members.getLast()).getFirst())) {
      for (String name : List.of("", "state", "state/nested", "state/nested/lines")) {
        assertThat(syncedPaths).contains(snapshot.resolve(name).toString());
      }
    }
  }
}
