package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.protobuf.ByteString;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/**
 * Replays journals of feature levels 1 and 2, which the replay tests and the simulator of commit
 * 2786a892 wrote. Each is named after the hash of that commit's outcomes, image and history. If
 * this test fails, change the code and never the archive: error messages are stored too (S14).
 */
class ReleasedReplayTest {
  @Test
  void replaysAsReleaseDid() throws IOException {
    int journalCount = 0;
    try (var archive =
        new ZipInputStream(getClass().getResourceAsStream("/released-journals.zip"))) {
      for (var file = archive.getNextEntry(); file != null; file = archive.getNextEntry()) {
        assertThat(hashReplay(archive.readAllBytes())).isEqualTo(file.getName());
        journalCount++;
      }
    }
    assertThat(journalCount).isGreaterThan(50);
  }

  /** Each entry of {@code journal} follows its index and its term. */
  private static String hashReplay(byte[] journal) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(journal));
    var output = new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
    MetadataImage image = MetadataImage.EMPTY;
    MemoryStore store = new MemoryStore();
    while (input.available() > 0) {
      long index = input.readLong();
      long term = input.readLong();
      AppliedEntry applied =
          JournalReplay.applyEntry(
              image, store, index, term, JournalEntry.parseDelimitedFrom(input));
      image = applied.image();
      for (Outcome outcome : applied.outcomes()) {
        outcome.writeDelimitedTo(output);
      }
    }
    ImageEncoder.writeImage(image, output);
    for (var entry : store.scanPrefix(ByteString.EMPTY, ByteString.EMPTY, Integer.MAX_VALUE)) {
      entry.getKey().concat(entry.getValue()).writeTo(output);
    }
    return output.hash().toString();
  }
}
