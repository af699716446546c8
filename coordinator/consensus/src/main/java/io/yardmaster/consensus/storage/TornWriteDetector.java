package io.yardmaster.consensus.storage;

import static io.yardmaster.consensus.storage.ChecksummedFiles.SECTOR_BYTES;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;

/**
 * Tells a write that a power loss interrupted from damage to RocksDB's write-ahead log. Both fail a
 * checksum. But a torn write was never acknowledged, and can be on all voters at once, so it must
 * not count as lost data.
 */
final class TornWriteDetector {

  private TornWriteDetector() {}

  /**
   * Returns whether the corrupt record in {@code directory} is the last one, and the file has a
   * sector that was never written. The Raft library fsyncs each write before it starts the next.
   */
  static boolean isLastWriteTorn(Path directory) throws IOException, RocksDBException {
    Optional<Path> file = findLatestWriteAheadLog(directory);
    return file.isPresent()
        && hasZeroSector(Files.readAllBytes(file.get()))
        && recoverSequenceNumber(directory, WALRecoveryMode.PointInTimeRecovery)
            == recoverSequenceNumber(directory, WALRecoveryMode.SkipAnyCorruptedRecords);
  }

  private static Optional<Path> findLatestWriteAheadLog(Path directory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.log")) {
      // The names are numbers, padded to at least six digits.
      return Streams.stream(files)
          .max(
              Comparator.comparingInt((Path file) -> file.toString().length())
                  .thenComparing(Comparator.naturalOrder()));
    }
  }

  private static boolean hasZeroSector(byte[] bytes) {
    byte[] zeros = new byte[SECTOR_BYTES];
    for (int offset = 0; offset < bytes.length; offset += SECTOR_BYTES) {
      int length = Math.min(SECTOR_BYTES, bytes.length - offset);
      if (Arrays.equals(bytes, offset, offset + length, zeros, 0, length)) {
        return true;
      }
    }
    return false;
  }

  private static long recoverSequenceNumber(Path directory, WALRecoveryMode recoveryMode)
      throws RocksDBException {
    try (LogDatabase database = LogDatabase.openReadOnly(directory, recoveryMode)) {
      return database.getLatestSequenceNumber();
    }
  }
}
