package io.yardmaster.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.google.common.primitives.Longs;
import io.yardmaster.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Starts members from the files that a power loss can leave in the middle of a write. */
class PowerLossTest extends JournalFixture {
  private static final int PAGE_BYTES = 4_096;
  private static final int ENTRY_FAMILY = 0;
  private static final int CONFIGURATION_FAMILY = 1;

  /** Spans several of the 32 KiB blocks of RocksDB's write-ahead log. */
  private static final String LONG_LINE = "x".repeat(100_000);

  enum TornWrite {
    TRUNCATED,
    LAST_PAGES_UNWRITTEN,
    MIDDLE_PAGE_UNWRITTEN
  }

  @ParameterizedTest
  @EnumSource(TornWrite.class)
  void tornLastWriteOnEveryVoterLosesNothing(TornWrite tornWrite) throws IOException {
    startCluster(3);
    appendLines(20);
    waitUntil("the line is appended", () -> hasSucceeded(waitForLeader().appendLine(LONG_LINE)));
    for (TestMember member : members) {
      waitUntil(
          "the line is written",
          () -> findWriteAheadLog(member).toFile().length() > LONG_LINE.length());
    }
    members.forEach(this::isolateMember);

    for (TestMember member : members) {
      member.rebootMachine();
      tearLastWrite(findWriteAheadLog(member), tornWrite);
    }
    healNetwork();
    members.forEach(TestMember::start);

    appendLines(1);
    assertNothingLost();
    members.forEach(PowerLossTest::assertNothingQuarantined);
  }

  @Test
  void zeroedPageBeforeLaterEntriesIsDamage() throws IOException {
    TestMember member = startCluster(1);
    member.appendLine(LONG_LINE).join();
    appendLines(1);
    member.rebootMachine();

    tearLastWrite(findWriteAheadLog(member), TornWrite.MIDDLE_PAGE_UNWRITTEN);
    member.start();

    waitForDetail(member, "force-recovery");
  }

  /** The library truncates the entries in one write, and their configurations in another. */
  @Test
  void configurationOfTruncatedEntryIsDiscarded() throws IOException, RocksDBException {
    TestMember member = startCluster(1);
    appendLines(5);
    member.rebootMachine();
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(15, 1));
    entry.setPeers(List.of(JRaftUtils.getPeerId(member.address + ":7")));
    storeEntry(member, CONFIGURATION_FAMILY, entry);

    member.start();
    appendLines(20);
    member.kill();
    member.start();

    assertNothingLost();
    assertThat(member.getJournal().getMembership().voters()).containsExactly(member.address);
    assertNothingQuarantined(member);
  }

  /** The library fsyncs the log's new first index, but not the deletion of the earlier entries. */
  @Test
  void conflictingEntryBelowFirstIndexIsIgnored() throws RocksDBException {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "20");
    TestMember member = startCluster(1);
    appendUntilNextSnapshot(member);
    appendLines(5);
    member.kill();
    long snapshotIndex =
        Long.parseLong(
            listSnapshots(member).getFirst().getFileName().toString().replace("snapshot_", ""));
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
    entry.setId(new LogId(snapshotIndex, 7));
    storeEntry(member, ENTRY_FAMILY, entry);
    storeValue(
        member,
        CONFIGURATION_FAMILY,
        RocksDBLogStorage.FIRST_LOG_IDX_KEY,
        Longs.toByteArray(snapshotIndex + 1));

    member.start();

    assertNothingLost();
  }

  private static void assertNothingQuarantined(TestMember member) {
    assertThat(listFiles(member.journalDirectory.root(), "damaged-*")).isEmpty();
  }

  private static Path findWriteAheadLog(TestMember member) {
    return listFiles(member.journalDirectory.logDirectory(), "*.log").getLast();
  }

  private static void tearLastWrite(Path file, TornWrite tornWrite) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int offset = (bytes.length - LONG_LINE.length() / 2) / PAGE_BYTES * PAGE_BYTES;
    switch (tornWrite) {
      case TRUNCATED -> bytes = Arrays.copyOf(bytes, offset);
      case LAST_PAGES_UNWRITTEN -> Arrays.fill(bytes, offset, bytes.length, (byte) 0);
      case MIDDLE_PAGE_UNWRITTEN -> Arrays.fill(bytes, offset, offset + PAGE_BYTES, (byte) 0);
    }
    Files.write(file, bytes);
  }

  private static void storeEntry(TestMember member, int familyIndex, LogEntry entry)
      throws RocksDBException {
    storeValue(
        member,
        familyIndex,
        Longs.toByteArray(entry.getId().getIndex()),
        LogEntryV2CodecFactory.getInstance().encoder().encode(entry));
  }

  private static void storeValue(TestMember member, int familyIndex, byte[] key, byte[] value)
      throws RocksDBException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (RocksDB database =
        RocksDB.open(
            member.journalDirectory.logDirectory().toString(),
            List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
                new ColumnFamilyDescriptor("Configuration".getBytes(UTF_8))),
            handles)) {
      database.put(handles.get(familyIndex), key, value);
    }
  }
}
