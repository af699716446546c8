package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.JobService;
import io.yardmaster.jobs.replicacheck.ReplicaCheck;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

class ReplicaCheckTest {
  private static final Duration INTERVAL = Duration.ofMinutes(2);
  private static final int BUCKET_COUNT = 64;
  private static final int REPLICA_COUNT = 3 * BUCKET_COUNT;

  /** Records the check's scans, and lets a test change their replies. */
  abstract static class Fixture extends JobFixture {
    final Multiset<Long> scannedReplicaIds = HashMultiset.create();
    final Set<Long> readReplicaIds = new HashSet<>();
    String frozenAddress = "";
    BiFunction<Request, Reply, Reply> replyFilter = (_, reply) -> reply;
    CompletableFuture<Boolean> replyRelease = CompletableFuture.completedFuture(true);

    @Override
    @BeforeEach
    void createTablet() {
      createTable(3, BUCKET_COUNT);
      assertLoadBecomesVisible();
      cluster.getCoordinators().forEach(this::startJobService);
    }

    @Override
    void startJobService(CoordinatorHost host) {
      ClusterContext context = host.getServices().context();
      EventLoop loop = host.getProcess().createEventLoop();
      StorageClient client =
          (address, trafficClass, request, timeout) -> {
            scannedReplicaIds.add(getReplicaId(request));
            if (address.equals(frozenAddress)) {
              return new CompletableFuture<>();
            }
            return context
                .storageClient()
                .call(address, trafficClass, request, timeout)
                .thenCombine(replyRelease, (reply, _) -> replyFilter.apply(request, reply))
                .thenApply(reply -> recordReply(request, reply));
          };
      Settings settings =
          context.settings().with(ReplicaCheck.INTERVAL, INTERVAL.toSeconds() + "s");
      JobService.start(
          new ClusterContext(
              settings,
              context.meterRegistry(),
              client,
              context.peerClient(),
              context.peerServer(),
              context.metadata(),
              context.master(),
              context.health(),
              context.peerHealth(),
              context.topology(),
              context.ownership(),
              context.changes()),
          host.getServices().admission(),
          loop,
          List.of(new ReplicaCheck(settings, loop.currentTimeMillis())));
    }

    private Reply recordReply(Request request, Reply reply) {
      if (reply.getStatus() == Status.OK) {
        readReplicaIds.add(getReplicaId(request));
      }
      return reply;
    }

    /** Has one replica report a digest that no other has. */
    void divergeReplica() {
      long replicaId = getTablet().replicas().getFirst().id();
      Batch digest =
          Batch.of(
              1,
              Vector.of(Types.BIGINT, getTablet().id()),
              Vector.of(Types.BIGINT, 99L),
              Vector.of(Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0), BigDecimal.ONE));
      Reply.Builder diverged = Reply.newBuilder().setStatus(Status.OK);
      diverged
          .getExecuteFragmentBuilder()
          .getPageBuilder()
          .setLast(true)
          .addBatches(BatchCodec.encode(digest));
      replyFilter =
          (request, reply) -> getReplicaId(request) == replicaId ? diverged.build() : reply;
    }

    boolean hasAlert() {
      return cluster
          .getMaster()
          .getServices()
          .context()
          .health()
          .getStatus()
          .getRepair()
          .getAlertsList()
          .stream()
          .anyMatch(alert -> alert.contains("tabletId=" + getTablet().id() + " in partition"));
    }

    static long getReplicaId(Request request) {
      return request.getExecuteFragment().getPlan().getScanReplicas(0).getReplicaIds(0);
    }
  }

  @Nested
  class WithJournaledProgress extends Fixture {
    @Test
    void scansEachReplicaOnceInEachInterval() {
      waitUntil(() -> listJobs().size() == 3);

      assertThat(listJobs().subList(0, 2))
          .allMatch(job -> job.getState() == Job.State.SUCCEEDED)
          .extracting(job -> JobCodec.decodeProgress(job).getDetail())
          .containsOnly("64 tablets checked, 0 incomplete, 0 inconsistent");
      assertThat(scannedReplicaIds.elementSet()).hasSize(REPLICA_COUNT);
      assertThat(scannedReplicaIds).hasSize(2 * REPLICA_COUNT);
      assertThat(listJobs().get(2).getCreateTimeMillis() - listJobs().get(0).getCreateTimeMillis())
          .isBetween(2 * INTERVAL.toMillis() - 1_000, 2 * INTERVAL.toMillis() + 1_000);
    }

    /** RA8. */
    @Test
    void skipsNoTabletWhoseTimeFallsIntoAnOutage() {
      scheduler.runFor(INTERVAL.dividedBy(4));
      cluster.getCoordinators().forEach(host -> host.getProcess().kill());
      scheduler.runFor(INTERVAL.dividedBy(2));
      cluster.getCoordinators().forEach(this::restartCoordinator);

      assertThat(finishFirstPass()).isEqualTo("64 tablets checked, 0 incomplete, 0 inconsistent");
      assertThat(scannedReplicaIds.elementSet()).hasSize(REPLICA_COUNT);
    }

    @Test
    void skipsNoTabletIfTheCoordinatorsStartBeforeTheNodes() {
      scheduler.runFor(INTERVAL.dividedBy(4));
      cluster.getCoordinators().forEach(host -> host.getProcess().kill());
      cluster.getNodes().forEach(host -> host.getProcess().kill());
      scheduler.runFor(INTERVAL.dividedBy(2));
      cluster.getCoordinators().forEach(this::restartCoordinator);
      scheduler.runFor(Duration.ofSeconds(10));
      cluster.getNodes().forEach(NodeHost::startIfDead);

      // The pass may end before the nodes start. The next one then retries its tablets at once.
      assertThat(finishFirstPass()).startsWith("64 tablets checked");
      scheduler.runFor(STEP);
      assertThat(JobCodec.decodeProgress(listJobs().getLast()).getDetail())
          .endsWith(" 0 incomplete, 0 inconsistent");
      assertThat(readReplicaIds).hasSize(REPLICA_COUNT);
    }

    @Test
    void readsTheReplicasOfANodeThatWasDeadAtTheEndOfThePreviousPass() {
      NodeHost node = listVoterHosts().getFirst();
      waitUntil(
          () ->
              listJobs().stream().anyMatch(job -> JobCodec.decodeProgress(job).getPercent() > 85));
      node.getProcess().kill();
      assertThat(finishFirstPass()).doesNotContain(" 0 incomplete");

      node.startIfDead();
      scheduler.runFor(INTERVAL.dividedBy(4));

      assertThat(readReplicaIds).hasSize(REPLICA_COUNT);
    }

    @Test
    void repeatsAFailedScanWithGrowingDelays() {
      long brokenReplicaId = getTablet().replicas().getFirst().id();
      replyFilter =
          (request, reply) ->
              getReplicaId(request) == brokenReplicaId
                      || scannedReplicaIds.count(getReplicaId(request)) <= 2
                  ? Reply.newBuilder().setStatus(Status.BUSY).build()
                  : reply;

      finishFirstPass();
      scheduler.runFor(Duration.ofSeconds(5));

      assertThat(readReplicaIds).hasSize(REPLICA_COUNT - 1);
      assertThat(scannedReplicaIds.count(brokenReplicaId)).isBetween(3, 12);
    }

    @Test
    void abandonsTheScansOfAFrozenNode() {
      NodeHost node = listVoterHosts().getFirst();
      scheduler.runFor(INTERVAL.dividedBy(4));
      // The node's kernel still acknowledges packets, so its calls do not fail.
      frozenAddress = node.getAddress();
      scheduler.runFor(INTERVAL.dividedBy(8));
      node.getProcess().kill();

      finishFirstPass();
    }

    @Test
    void keepsItsAlertAcrossRestartsAndPassesUntilTheReplicasAgree() {
      divergeReplica();
      waitUntil(this::hasAlert);
      replyFilter = (_, _) -> Reply.newBuilder().setStatus(Status.BUSY).build();

      cluster.getCoordinators().forEach(this::restartCoordinator);
      waitUntil(() -> listJobs().size() == 2);
      scheduler.runFor(SETTLE_TIME);
      assertThat(hasAlert()).isTrue();

      replyFilter = (_, reply) -> reply;
      scheduler.runFor(SETTLE_TIME);
      assertThat(hasAlert()).isFalse();
    }

    @Test
    void startsNoFurtherScanAndReturnsItsPermitsAfterACancellation() {
      waitUntil(() -> !listJobs().isEmpty());
      setJobState(Job.State.PAUSED);
      scheduler.runFor(INTERVAL.dividedBy(2));
      scannedReplicaIds.clear();
      replyRelease = new CompletableFuture<>();
      setJobState(Job.State.RUNNING);
      CoordinatorHost runner = getRunner(listJobs().getFirst());
      Budget permits =
          runner.getServices().admission().getQueue(ResourceGroup.PACED_FRAGMENTS).getBudget();
      assertThat(permits.getUsedAmount()).isEqualTo(4);

      setJobState(Job.State.CANCELLED);
      replyRelease.complete(true);
      scheduler.runFor(SETTLE_TIME);

      assertThat(scannedReplicaIds).hasSize(4);
      assertThat(permits.getUsedAmount()).isZero();
    }

    @Test
    void replacesAPassWithCorruptProgress() {
      waitUntil(() -> !listJobs().isEmpty());
      Command.Builder command = Command.newBuilder();
      command
          .getUpdateJobBuilder()
          .setJobId(listJobs().getFirst().getId())
          .setProgress(ByteString.copyFromUtf8("corrupt"));

      executeCommand(command);

      waitUntil(() -> listJobs().size() == 2);
      assertThat(listJobs().getFirst().getMessage())
          .startsWith("Cannot parse the progress of jobId=");
    }

    private String finishFirstPass() {
      waitUntil(() -> !listJobs().isEmpty() && Jobs.isFinished(listJobs().getFirst()));
      return JobCodec.decodeProgress(listJobs().getFirst()).getDetail();
    }
  }

  @Nested
  class AtFeatureLevelThree extends Fixture {
    @Override
    Settings createSettings() {
      return super.createSettings().with(MasterSettings.BOOTSTRAP_FEATURE_LEVEL, "3");
    }

    @Test
    void scansEachReplicaAndAlertsWithoutAJournaledJob() {
      divergeReplica();

      scheduler.runFor(INTERVAL.plus(SETTLE_TIME));

      assertThat(scannedReplicaIds.elementSet()).hasSize(REPLICA_COUNT);
      assertThat(hasAlert()).isTrue();
      assertThat(listJobs()).isEmpty();
    }

    @Test
    void continuesAtTheClocksPositionAfterARestart() {
      scheduler.runFor(INTERVAL.dividedBy(2));

      cluster.getCoordinators().forEach(this::restartCoordinator);
      scheduler.runFor(INTERVAL.dividedBy(2));

      // Starting over would reach half of them.
      assertThat(scannedReplicaIds.elementSet()).hasSizeGreaterThan(REPLICA_COUNT * 3 / 4);
    }

    @Test
    void movesIntoTheJournalWhenTheLevelIsRaised() {
      scheduler.runFor(SETTLE_TIME);

      raiseFeatureLevel();

      waitUntil(() -> listJobs().stream().anyMatch(job -> job.getState() == Job.State.SUCCEEDED));
    }

    @Test
    void keepsItsAlertWhenTheLevelIsRaised() {
      divergeReplica();
      waitUntil(this::hasAlert);
      scheduler.runFor(Duration.ofSeconds(5));

      raiseFeatureLevel();
      scheduler.runFor(Duration.ofSeconds(5));

      assertThat(listJobs()).hasSize(1);
      assertThat(hasAlert()).isTrue();
    }

    private void raiseFeatureLevel() {
      getResult(
          getServices()
              .context()
              .master()
              .executeAdminRequest(AdminRequest.newBuilder().setFeatureLevel(4).build()));
    }
  }
}
