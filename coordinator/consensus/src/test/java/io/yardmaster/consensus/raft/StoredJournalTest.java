package io.yardmaster.consensus.raft;

import com.google.common.reflect.Reflection;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.storage.StoredJournal;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StoredJournalTest extends JournalFixture {
  @Test
  void replayRestartsIfMemberReplacesItsSnapshot() throws IOException {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "20");
    TestMember voter = startCluster(1);
    appendUntilNextSnapshot(voter);
    ListStateMachine copy =
        new ListStateMachine(directory.resolve("shared"), JournalStateMachine.FIRST_FORMAT_VERSION);
    AtomicBoolean isFirstCall = new AtomicBoolean(true);

    StoredJournal.replayJournal(
        voter.journalDirectory,
        Reflection.newProxy(
            JournalStateMachine.class,
            (_, method, arguments) -> {
              if (isFirstCall.getAndSet(false)) {
                appendUntilNextSnapshot(voter);
                voter.kill();
              }
              try {
                return method.invoke(copy, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            }));

    assertLinesContain(copy.getLines(), acknowledgedLines);
  }
}
