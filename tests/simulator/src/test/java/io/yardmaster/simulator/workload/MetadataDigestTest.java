package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.LocalMetadataView;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class MetadataDigestTest extends ScriptedFixture {
  @Test
  void coordinatorsReportEqualDigests() {
    ClusterStatus status = loadInNextSampleInterval();

    assertThat(status.getCoordinatorsList())
        .allMatch(CoordinatorStatus::hasDigest)
        .extracting(CoordinatorStatus::getDigest)
        .containsOnly(status.getCoordinators(0).getDigest());
    assertThat(status.getRepair().getAlertsList()).isEmpty();
  }

  @Test
  void stopsTheCoordinatorThatDiffersFromAMajority() {
    CoordinatorHost diverged = getFollower();
    applyUnjournaledEntry(diverged);

    scheduler.runFor(Duration.ofSeconds(30));
    var _ = startLoad(getServices(), /* twoPhase= */ false);
    scheduler.runFor(SETTLE_TIME);

    assertThat(cluster.getCoordinators())
        .filteredOn(host -> !host.getProcess().isRunning())
        .containsExactly(diverged);
    diverged.startIfDead();
    assertThat(loadInNextSampleInterval().getRepair().getAlertsList()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "RB9: a diverged coordinator serves until the next digest",
      withExceptions = AssertionFailedError.class)
  void stopsDivergedCoordinatorBeforeNextSampleInterval() {
    CoordinatorHost diverged = getFollower();
    var _ = loadInNextSampleInterval();
    applyUnjournaledEntry(diverged);
    var _ = startLoad(getServices(), /* twoPhase= */ false);
    scheduler.runFor(SETTLE_TIME);

    assertThat(diverged.getProcess().isRunning()).as("isRunning").isFalse();
  }

  @Test
  void alertsUntilADivergedCoordinatorHasReplayedTheJournalAgain() {
    CoordinatorHost follower =
        cluster.getCoordinators().stream()
            .filter(host -> !host.equals(cluster.getMaster()))
            .findFirst()
            .orElseThrow();
    applyUnjournaledEntry(follower);

    assertThat(loadInNextSampleInterval().getRepair().getAlertsList())
        .singleElement()
        .asString()
        .contains(follower.getAddress() + " differs from the master's");

    follower.getProcess().kill();
    follower.startIfDead();
    assertThat(loadInNextSampleInterval().getRepair().getAlertsList()).isEmpty();
  }

  private CoordinatorHost getFollower() {
    return cluster.getCoordinators().reversed().stream()
        .filter(host -> !host.equals(cluster.getMaster()))
        .findFirst()
        .orElseThrow();
  }

  private static void applyUnjournaledEntry(CoordinatorHost host) {
    LocalMetadataView metadata = (LocalMetadataView) host.getServices().context().metadata();
    MetadataImage image = metadata.getImage();
    JournalEntry.Builder entry = JournalEntry.newBuilder().setFormatVersion(image.featureLevel());
    entry.addRecordsBuilder().getBeginEpochBuilder().setMasterAddress("other:9010");
    metadata
        .stateMachine()
        .apply(image.journalIndex(), image.epoch(), ByteBuffer.wrap(entry.build().toByteArray()));
  }

  private ClusterStatus loadInNextSampleInterval() {
    scheduler.runFor(Duration.ofSeconds(30));
    assertLoadBecomesVisible();
    return getServices().context().health().getStatus();
  }
}
