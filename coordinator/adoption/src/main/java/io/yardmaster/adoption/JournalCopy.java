package io.yardmaster.adoption;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.yardmaster.adoption.check.Finding;
import io.yardmaster.adoption.check.NodeCheck;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.cluster.ExportService;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.StoredJournal;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.protocol.NodeInfo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The metadata that one coordinator's disk holds. Without a master, a coordinator that has
 * restarted applies nothing after its snapshot, so this replays the log itself.
 *
 * <p>The last entries may be uncommitted. Their clients got no answer, and a new master with this
 * log would commit them too. Only a later master can contradict them; see {@link #checkEpoch}.
 */
final class JournalCopy implements Closeable {
  private final Path storeDirectory;
  private final RocksDbStore store;
  private final MetadataStateMachine stateMachine;

  private JournalCopy(Path storeDirectory) throws IOException {
    this.storeDirectory = storeDirectory;
    store = new RocksDbStore(storeDirectory);
    stateMachine = new MetadataStateMachine(store);
  }

  static JournalCopy readDisk(Path dataDirectory) throws IOException {
    JournalDirectory directory = JournalDirectory.inDataDirectory(dataDirectory);
    if (!Files.isReadable(directory.logDirectory())) {
      throw new YardmasterException(
          ErrorCode.OBJECT_NOT_FOUND,
          "Cannot read %s. Run this command on the coordinator's machine, as its user and in its working directory"
              .formatted(directory.logDirectory()));
    }
    // The store hard-links the snapshot's files, so it must be on their file system.
    JournalCopy copy = new JournalCopy(Files.createTempDirectory(directory.root(), "export-"));
    try {
      StoredJournal.replayJournal(directory, copy.stateMachine);
      return copy;
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  MetadataImage getImage() {
    return stateMachine.getImage();
  }

  List<ExportedLabel> readLabels(long databaseId, String previousLabel) {
    return ExportService.readLabelPage(
        stateMachine.getHistory(getImage()), databaseId, previousLabel);
  }

  /** Throws unless the storage nodes confirm that the last master is the one in this journal. */
  void checkEpoch(StorageTier tier) {
    MetadataImage image = getImage();
    List<Finding> findings = new ArrayList<>();
    ProbeResult probe = NodeCheck.probeNodes(tier, image, List.of(), findings);
    findings.forEach(finding -> tier.progress().printStep("%s", finding));
    if (probe.nodes().isEmpty() && !image.nodes().isEmpty()) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "No storage node answers, so nothing confirms that epoch=%d is the last. Start the nodes, and repeat the export"
              .formatted(image.epoch()));
    }
    NodeInfo highest = probe.getHighestEpochNode();
    if (highest.getEpoch() > image.epoch()) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "This coordinator's journal is outdated: it ends in epoch %d, but the nodes have accepted %s as master in epoch %d. Export on that coordinator. If all later copies are lost, use --allow-outdated, and compare the result with your latest backup"
              .formatted(image.epoch(), highest.getMasterAddress(), highest.getEpoch()));
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
    MoreFiles.deleteRecursively(storeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
