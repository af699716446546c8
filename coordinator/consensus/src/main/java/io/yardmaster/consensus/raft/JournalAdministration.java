package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.storage.ChecksummedFiles;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.MemberRecords;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** An operator's commands on a coordinator's data directory. */
public final class JournalAdministration {
  private JournalAdministration() {}

  /**
   * Formats {@code dataDirectory} as one of the first voters of a new cluster. Call it once for
   * each of {@code voterAddresses}; the cluster elects a master when all of them have started.
   *
   * <p>It writes no watermark, so a directory that is bootstrapped by mistake at the address of an
   * existing voter still polls the others, and recovers like an empty one.
   */
  public static void bootstrap(Path dataDirectory, List<String> voterAddresses) {
    if (voterAddresses.isEmpty()
        || Set.copyOf(voterAddresses).size() < voterAddresses.size()
        || voterAddresses.stream().anyMatch(address -> PeerId.parsePeer(address) == null)) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Invalid peers=%s: expected one or more distinct host:port addresses"
              .formatted(voterAddresses));
    }
    JournalDirectory directory = JournalDirectory.inDataDirectory(dataDirectory);
    try (Closeable _ = directory.acquireLock()) {
      if (Stream.of(
              directory.memberFile(), directory.logDirectory(), directory.snapshotsDirectory())
          .anyMatch(Files::exists)) {
        throw new YardmasterException(
            ErrorCode.OBJECT_EXISTS,
            "Cannot bootstrap: data_directory=%s already holds a journal".formatted(dataDirectory));
      }
      ChecksummedFiles.writeMessage(
          directory.memberFile(),
          MemberRecords.createRecord().addAllInitialVoters(voterAddresses).build());
    } catch (IOException e) {
      throw new YardmasterException(
          ErrorCode.INTERNAL_ERROR,
          "Cannot bootstrap data_directory=%s: %s".formatted(dataDirectory, e),
          e);
    }
  }

  /**
   * Orders the coordinator of {@code dataDirectory}, running or not, to finish its recovery with
   * the voters that answer. Entries that only the others hold are lost. The order ends as soon as
   * the coordinator is not recovering.
   */
  public static void forceRecovery(Path dataDirectory) {
    try {
      Files.writeString(JournalDirectory.inDataDirectory(dataDirectory).overrideFile(), "");
    } catch (IOException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot write to a journal in data_directory=%s: %s".formatted(dataDirectory, e),
          e);
    }
  }
}
