package io.yardmaster.adoption;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.yardmaster.adoption.check.Finding;
import io.yardmaster.adoption.check.NodeCheck;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.ReplicaLister;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.cluster.ExportService;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.common.Epochs;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.StoredJournal;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.ReplicaInfo;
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
 * log would commit them too. Only a later master can contradict them; see {@link #checkCurrent}.
 */
final class JournalCopy implements Closeable {
  private static final String OUTDATED_ADVICE =
      "If all later copies are lost, add --allow-outdated, and recover from the result only if its journal_index is above that of your latest backup";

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
        stateMachine.getTransactionStore(getImage()), databaseId, previousLabel);
  }

  /**
   * Throws unless the storage nodes confirm that this journal has the last master and its loads.
   */
  void checkCurrent(StorageTier tier) {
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
    // The fence of the recovery itself is no later master.
    if (highest.getEpoch() > image.epoch()
        && highest.getEpoch() != Epochs.getNextFenceEpoch(image.epoch())) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "This coordinator's journal is outdated: it ends in epoch %d, but the nodes have accepted %s as master in epoch %d. Export on that coordinator. %s"
              .formatted(
                  image.epoch(), highest.getMasterAddress(), highest.getEpoch(), OUTDATED_ADVICE));
    }
    long laterCount =
        new ReplicaLister(tier, image)
            .listReplicas(probe.nodes()).values().stream()
                .flatMap(List::stream)
                .filter(replica -> hasLaterLoad(image, replica.info()))
                .count();
    if (laterCount > 0) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "This coordinator's journal is outdated: it ends at journal_index=%d, and %d replicas have later loads. Export on another coordinator. %s"
              .formatted(image.journalIndex(), laterCount, OUTDATED_ADVICE));
    }
  }

  private static boolean hasLaterLoad(MetadataImage image, ReplicaInfo replica) {
    Partition partition = image.findPartitionByStorageId(replica.getPartitionId());
    if (partition == null) {
      return replica.getTabletId() >= image.nextId()
          && replica.getMaxVersion() > Partition.INITIAL_VERSION;
    }
    int bucket = partition.layout().findBucket(replica.getTabletId());
    return bucket >= 0 && replica.getMaxVersion() > partition.getCommittedTabletVersion(bucket);
  }

  @Override
  public void close() throws IOException {
    store.close();
    MoreFiles.deleteRecursively(storeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
