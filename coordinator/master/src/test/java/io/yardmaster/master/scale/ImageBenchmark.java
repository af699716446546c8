package io.yardmaster.master.scale;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.scale.SyntheticJournal.ClusterSize;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures the heap of an image, and the time to write and load its snapshot (G9).
 *
 * <p>Arguments: a scratch directory, CUSTOMER or TARGET, and tablet_version_counters. See
 * journal/metadata-scale.md.
 */
final class ImageBenchmark {
  private static final int ROUND_COUNT = 3;

  private ImageBenchmark() {}

  static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    try (RocksDbStore store = new RocksDbStore(directory.resolve("history"))) {
      MetadataStateMachine stateMachine = new MetadataStateMachine(store);
      SyntheticJournal journal = new SyntheticJournal(stateMachine);
      journal.setTabletCounters(Boolean.parseBoolean(arguments[2]));
      double emptyMegabytes = Cost.measureHeapMegabytes();
      journal.createCluster(ClusterSize.valueOf(arguments[1]), /* groupSize= */ 1);
      // The first round has the image that replay built, and the later ones a loaded image.
      for (int round = 0; round < ROUND_COUNT; round++) {
        Path snapshot = Files.createTempDirectory(directory, "snapshot");
        System.out.printf(
            "heap %.1f MB, write %s, file %.1f MB, load %s, digest %s%n",
            Cost.measureHeapMegabytes() - emptyMegabytes,
            Cost.measureAction(() -> stateMachine.captureSnapshot().writeTo(snapshot)),
            Files.size(snapshot.resolve("image")) / 1e6,
            Cost.measureAction(() -> stateMachine.loadSnapshot(snapshot)),
            Cost.measureAction(() -> ImageEncoder.hashImage(stateMachine.getImage())));
      }
    }
  }
}
