package io.yardmaster.ingest.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.ingest.VirtualLoop;
import io.yardmaster.ingest.proto.RewriteLogRecord;
import io.yardmaster.ingest.rewrite.RewriteLogFiles.EntryKey;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files are unlinked, so the test finds them among the process's descriptors. */
@EnabledOnOs(OS.LINUX)
class RewriteLogFilesTest {
  private static final EntryKey KEY = new EntryKey(1, 2);
  private static final RewriteLogRecord RECORD =
      RewriteLogRecord.newBuilder()
          .addRows(RewriteLogRecord.BucketRows.newBuilder().setBucket(5))
          .build();

  @TempDir Path directory;
  private RewriteLogFiles files;

  @BeforeEach
  void appendRecord() {
    Admission admission =
        new Admission(
            Settings.DEFAULTS.with(AdmissionSettings.SPILL_DIRECTORY, directory.toString()),
            new SimpleMeterRegistry(),
            new VirtualLoop());
    files = new RewriteLogFiles(admission.getSpillSpace(), 2L * RECORD.getSerializedSize());
    files.appendRecord(KEY, RECORD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedEntryIsRemoved(boolean isTruncated) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(listOpenFiles().getFirst().toFile(), "rw")) {
      if (isTruncated) {
        file.setLength(1);
      } else {
        file.seek(file.length() - 1);
        file.write(6); // Another bucket.
      }
    }

    assertThatThrownBy(() -> files.readRecord(KEY, 0)).hasMessageContaining("rewrite log");

    assertThat(files.listKeys()).isEmpty();
  }

  @Test
  void filesAreBoundedAndEndWithTheirEntries() throws IOException {
    files.appendRecord(KEY, RECORD);
    assertThatThrownBy(() -> files.appendRecord(KEY, RECORD)).hasMessageContaining("totalBytes");
    assertThat(files.readRecord(KEY, 1)).isEqualTo(RECORD);
    assertThat(listOpenFiles()).hasSize(1);

    files.removeEntry(KEY);

    assertThat(listOpenFiles()).isEmpty();
  }

  private List<Path> listOpenFiles() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(this::isInDirectory).toList();
    }
  }

  private boolean isInDirectory(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath());
    } catch (IOException _) {
      return false; // It was closed after the listing.
    }
  }
}
