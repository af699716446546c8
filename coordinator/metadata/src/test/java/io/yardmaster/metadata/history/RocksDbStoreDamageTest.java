package io.yardmaster.metadata.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** The journal loads table files before it has verified them, which relies on this behavior. */
class RocksDbStoreDamageTest {
  private static final int TRIAL_COUNT = Integer.getInteger("damage.trials", 100);

  private final Map<ByteString, ByteString> entries =
      IntStream.range(0, 200)
          .mapToObj(number -> ByteString.copyFromUtf8("label-" + number))
          .collect(Collectors.toMap(key -> key, key -> key));

  @Test
  void failsOrAnswersCorrectlyWhereverTableFileIsDamaged(@TempDir Path directory)
      throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    try (RocksDbStore store = new RocksDbStore(directory.resolve("store"))) {
      store.putAll(entries);
      store.saveCheckpoint(checkpoint);
    }
    Path tableFile = findTableFile(checkpoint);
    byte[] intactBytes = Files.readAllBytes(tableFile);

    assertThat(RocksDbStore.findDamage(tableFile)).isEmpty();
    int failureCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      byte[] bytes = intactBytes.clone();
      bytes[trial * bytes.length / TRIAL_COUNT] ^= (byte) (1 << (trial % Byte.SIZE));
      Files.write(tableFile, bytes);
      // A new store, so that no block of an earlier trial is cached.
      try (RocksDbStore store = new RocksDbStore(directory.resolve("store"))) {
        store.restoreCheckpoint(checkpoint);
        entries.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
      } catch (IOException | UncheckedIOException e) {
        failureCount++;
        assertThat(RocksDbStore.findDamage(tableFile))
            .as("trial=%d: %s", trial, e.getCause())
            .isPresent();
      }
    }

    assertThat(failureCount).isGreaterThan(TRIAL_COUNT / 4);
  }

  @Test
  void restoresCheckpointFromAnotherFileSystem(
      @TempDir Path directory, @TempDir(factory = SharedMemory.class) Path otherDirectory)
      throws IOException {
    try (RocksDbStore store = new RocksDbStore(directory)) {
      store.putAll(entries);
      store.saveCheckpoint(otherDirectory.resolve("checkpoint"));

      store.restoreCheckpoint(otherDirectory.resolve("checkpoint"));

      entries.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
    }
  }

  static final class SharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "checkpoint");
    }
  }

  private static Path findTableFile(Path checkpoint) throws IOException {
    try (Stream<Path> files = Files.list(checkpoint)) {
      return files.filter(RocksDbStore::isTableFile).findFirst().orElseThrow();
    }
  }
}
