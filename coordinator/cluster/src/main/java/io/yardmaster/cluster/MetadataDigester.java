package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.MetadataDigest;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.snapshot.ImageHasher;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the images that {@link MetadataStateMachine#getSampledImage} selects, so that the master
 * can detect a coordinator whose replay has diverged. Called by one thread.
 */
public final class MetadataDigester {
  private final MetadataStateMachine stateMachine;
  private final Executor backgroundExecutor;
  private final ImageHasher hasher = new ImageHasher();
  private long submittedIndex;
  private volatile @Nullable MetadataDigest digest;

  public MetadataDigester(MetadataStateMachine stateMachine, Executor backgroundExecutor) {
    this.stateMachine = stateMachine;
    this.backgroundExecutor = backgroundExecutor;
  }

  public static String formatDigest(MetadataDigest digest) {
    return "%d:%016x".formatted(digest.getJournalIndex(), digest.getHash());
  }

  /** Starts hashing the sampled image if it is new, and returns the latest finished digest. */
  Optional<MetadataDigest> pollDigest() {
    MetadataImage image = stateMachine.getSampledImage();
    if (image.journalIndex() > submittedIndex && MinimumFeatureLevel.isReached(image)) {
      submittedIndex = image.journalIndex();
      backgroundExecutor.execute(() -> digest = computeDigest(image));
    }
    return Optional.ofNullable(digest);
  }

  /**
   * Describes the difference, if a majority of the voters agree on another digest at the index of
   * this coordinator's. Releases with other feature levels do not count, since their encoding may
   * differ.
   */
  Optional<String> findDivergence(List<CoordinatorStatus> coordinators, List<String> voters) {
    MetadataDigest ownDigest = digest;
    if (ownDigest == null) {
      return Optional.empty();
    }
    List<MetadataDigest> otherDigests =
        coordinators.stream()
            .filter(
                status ->
                    voters.contains(status.getRpcAddress())
                        && status.getMaxFeatureLevel() == FeatureLevel.HIGHEST)
            .map(CoordinatorStatus::getDigest)
            .filter(
                other ->
                    other.getJournalIndex() == ownDigest.getJournalIndex()
                        && other.getHash() != ownDigest.getHash())
            .toList();
    return otherDigests.stream()
        .filter(other -> Collections.frequency(otherDigests, other) > voters.size() / 2)
        .findFirst()
        .map(
            other ->
                "This coordinator's metadata has digest=%s, but that of a majority of the voters has digest=%s"
                    .formatted(formatDigest(ownDigest), formatDigest(other)));
  }

  private synchronized MetadataDigest computeDigest(MetadataImage image) {
    return MetadataDigest.newBuilder()
        .setJournalIndex(image.journalIndex())
        .setHash(hasher.hashImage(image))
        .build();
  }
}
