package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.StorageClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All partitions of an indexed table write one segment, but do not wait for each other. */
class SharedSegmentTest extends ActiveMasterTestBase {
  private final Set<Long> stuckPartitionIds = new HashSet<>();
  private long firstId;
  private long secondId;

  @Override
  int getInitialFeatureLevel() {
    return 4;
  }

  @Override
  MasterEnvironment createEnvironment() {
    MasterEnvironment stub = super.createEnvironment();
    StorageClient nodes =
        (address, trafficClass, request, timeout) ->
            request.hasGetReplicas()
                ? new CompletableFuture<>() // Repair would take the stub's empty list for a loss.
                : stub.storageClient()
                    .call(address, trafficClass, request, timeout)
                    .thenApply(
                        reply -> request.hasPublishVersions() ? confirmVersions(reply) : reply);
    return new MasterEnvironment(
        stub.settings(),
        stub.loop(),
        stub.backgroundExecutor(),
        stub.random(),
        stub.stateMachine(),
        stub.journal(),
        nodes,
        stub.peerClient(),
        stub.peerServer(),
        stub.meterRegistry());
  }

  @BeforeEach
  void createIndexedTable() {
    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    firstId = getImage().catalog().getTable(liveId).getPartition("p").id();
    secondId = addPartition("q", 1);
    TableDefinition definition = getImage().catalog().getTable(liveId).definition();
    executeCommand(
        Command.newBuilder()
            .setAlterTable(
                Command.AlterTable.newBuilder()
                    .setTableId(liveId)
                    .setExpectedDefinition(definition)
                    .setDefinition(definition.toBuilder().addIndexedColumnIds(1))));
  }

  @Test
  void stuckPartitionDoesNotStallAnother() {
    stuckPartitionIds.add(firstId);
    commitIndexedLoad(firstId);
    commitIndexedLoad(firstId);
    commitIndexedLoad(secondId);

    loop.runFor(Duration.ofSeconds(2));

    assertThat(countUnpublishedVersions(firstId)).isEqualTo(2);
    assertThat(countUnpublishedVersions(secondId)).isZero();
    assertThat(countUnpublishedVersions(getSegmentId())).isZero();
  }

  @Test
  void delayDoesNotGrowWithTheNumberOfStuckTransactions() {
    stuckPartitionIds.addAll(Set.of(firstId, getSegmentId()));
    for (int count = 0; count < 10; count++) {
      commitIndexedLoad(firstId);
      loop.runFor(Duration.ofMillis(200));
    }
    commitIndexedLoad(secondId);

    stuckPartitionIds.remove(getSegmentId());
    loop.runFor(Duration.ofSeconds(1));

    assertThat(countUnpublishedVersions(secondId)).isZero();
  }

  @Test
  void nextMasterPublishesTheRestOfTheTransaction() {
    stuckPartitionIds.add(firstId);
    commitIndexedLoad(firstId);
    loop.runFor(Duration.ofSeconds(2));
    commitIndexedLoad(secondId);

    stuckPartitionIds.clear();
    restartMaster();

    assertThat(getImage().unfinishedTransactions()).isEmpty();
    assertThat(getImage().getPartition(firstId).visibleVersion()).isEqualTo(2);
    assertThat(getImage().getPartition(getSegmentId()).visibleVersion()).isEqualTo(3);
  }

  @Test
  void rowsAreNeverVisibleBeforeTheirEntries() {
    stuckPartitionIds.add(getSegmentId());
    commitIndexedLoad(firstId);

    loop.runFor(Duration.ofSeconds(2));

    assertThat(countUnpublishedVersions(firstId)).isOne();
    assertThat(countUnpublishedVersions(getSegmentId())).isOne();
  }

  private void commitIndexedLoad(long partitionId) {
    Commit.Builder commit = createCommit().addMaintainedCompanionIds(getIndex().getId());
    commit.getPartitionsBuilder(0).setPartitionId(partitionId);
    commit
        .addPartitionsBuilder()
        .setPartitionId(getSegmentId())
        .setCompanionId(getIndex().getId())
        .addBasePartitionIds(partitionId);
    assertThat(executeCommit(commit).getAbortReason()).isEmpty();
  }

  /** Each partition has one replica, which has all committed versions unless it is stuck. */
  private Reply confirmVersions(Reply reply) {
    Reply.Builder confirmed = reply.toBuilder().clearPublishVersions();
    for (Partition partition : getImage().partitions().values()) {
      confirmed
          .getPublishVersionsBuilder()
          .addResultsBuilder()
          .setReplicaId(partition.layout().getReplicaId(0))
          .setStatus(Status.OK)
          .setContiguousVersion(
              stuckPartitionIds.contains(partition.id())
                  ? partition.visibleVersion()
                  : partition.committedVersion());
    }
    return confirmed.build();
  }

  private long countUnpublishedVersions(long partitionId) {
    Partition partition = getImage().getPartition(partitionId);
    return partition.committedVersion() - partition.visibleVersion();
  }

  private long getSegmentId() {
    return Companions.getWritableSegmentId(getIndex(), getImage());
  }

  private Companion getIndex() {
    return Companions.findIndex(getImage().catalog().getTable(liveId), 1).orElseThrow();
  }

  private MetadataImage getImage() {
    return masterContext.getImage();
  }
}
