package io.yardmaster.simulator.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.jobs.JobKind;
import io.yardmaster.jobs.JobStep;
import io.yardmaster.jobs.StepContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rule S15, with a job that creates one database in each step. */
class JobLifeCycleTest extends JobFixture {
  private static final String KIND = "CREATE_DATABASES";
  private static final String DATABASE_PREFIX = "step_";

  /** One execution of a step. It journals its effect once {@code release} completes. */
  private record Attempt(CompletableFuture<Boolean> release, CompletableFuture<?> outcome) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private boolean holdsSteps;

  /** Each attempt uses another database name, so a repeated step would leave two databases. */
  private final class DatabaseCreation implements JobKind {
    @Override
    public String getName() {
      return KIND;
    }

    @Override
    public JobStep planStep(Job job, MetadataImage image, long nowMillis) {
      return context -> {
        String name = "%s%d_%d".formatted(DATABASE_PREFIX, getStepIndex(job), attempts.size());
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        if (!holdsSteps) {
          context.getLoop().schedule(scheduler.drawDuration(1, 300), () -> release.complete(true));
        }
        CompletableFuture<?> outcome =
            release.thenComposeAsync(_ -> createDatabase(name, job, context), context.getLoop());
        attempts.add(new Attempt(release, outcome));
        return outcome;
      };
    }

    private static CompletableFuture<?> createDatabase(String name, Job job, StepContext context) {
      String nextIndex = String.valueOf(getStepIndex(job) + 1);
      JobUpdate.Builder update =
          context.newUpdate().setProgress(ByteString.copyFromUtf8(nextIndex));
      if (nextIndex.equals(job.getDefinition().toStringUtf8())) {
        update.setState(Job.State.SUCCEEDED);
      }
      Command.Builder command = Command.newBuilder().addJobUpdates(update);
      command.getCreateDatabaseBuilder().setName(name);
      return context.getCluster().master().execute(command.build());
    }
  }

  @Override
  void startJobService(CoordinatorHost host) {
    startJobService(host, new DatabaseCreation());
  }

  @BeforeEach
  void startJobServices() {
    cluster.getCoordinators().forEach(this::startJobService);
  }

  @Test
  void repeatsTheStepOfAKilledRunnerOnAnotherCoordinator() {
    CoordinatorHost runner = startHeldJob();

    runner.getProcess().kill();

    assertSucceedsWithEachEffectOnce(3);
    assertThat(getRunner(getJob())).isNotEqualTo(runner);
  }

  @Test
  void refusesTheStepOfARunnerThatResumesAfterAReassignment() {
    CoordinatorHost runner = startHeldJob();
    runner.getProcess().pause();
    attempts.getFirst().release().complete(true);
    holdsSteps = true;
    waitUntil(() -> attempts.size() == 2);

    runner.getProcess().resume();
    scheduler.runFor(SETTLE_TIME);

    assertThat(attempts.getFirst().outcome()).isCompletedExceptionally();
    assertThat(listEffectIndexes()).isEmpty();
    holdsSteps = false;
    attempts.getLast().release().complete(true);
    assertSucceedsWithEachEffectOnce(3);
  }

  @Test
  void keepsItsRunnerThroughAnElectionAfterEachStep() {
    createJob(KIND, 20);
    waitUntil(() -> !getJob().getRunner().isEmpty());

    while (getJob().getState() == Job.State.RUNNING) {
      long step = getJob().getStep();
      cluster.getJournal().forceElection();
      scheduler.runFor(Duration.ofMillis(1));
      waitUntil(() -> getJob().getStep() > step);
    }

    assertSucceedsWithEachEffectOnce(20);
    assertThat(getJob().getStep()).as("creation, one assignment and the steps").isEqualTo(22);
  }

  @Test
  void appliesEachEffectOnceUnderRandomFaults() {
    int stepCount = 400;
    cluster.getNetwork().setFaultProbability(0.02);
    createJob(KIND, stepCount);
    waitUntil(() -> !getJob().getRunner().isEmpty());

    for (int round = 0; round < 100 && getJob().getState() == Job.State.RUNNING; round++) {
      CoordinatorHost host = scheduler.drawBoolean(0.5) ? getRunner(getJob()) : cluster.getMaster();
      switch (round % 3) {
        case 0 -> restartCoordinator(host);
        case 1 -> cluster.getJournal().forceElection();
        default -> {
          host.getProcess().pause();
          scheduler.runFor(scheduler.drawDuration(500, 10_000));
          host.getProcess().resume();
        }
      }
      scheduler.runFor(scheduler.drawDuration(50, 3_000));
    }
    cluster.getNetwork().setFaultProbability(0);

    assertSucceedsWithEachEffectOnce(stepCount);
    assertThat(attempts).hasSizeGreaterThan(stepCount);
  }

  @Test
  void cancellationDuringAStepLeavesNoEffect() {
    startHeldJob();

    setJobState(Job.State.CANCELLED);
    attempts.getFirst().release().complete(true);
    scheduler.runFor(SETTLE_TIME);

    assertThat(getJob().getState()).isEqualTo(Job.State.CANCELLED);
    assertThat(listEffectIndexes()).isEmpty();
    assertThat(attempts).hasSize(1);
  }

  @Test
  void runsNoStepWhilePausedAndDiscardsTheInterruptedOne() {
    startHeldJob();
    setJobState(Job.State.PAUSED);
    scheduler.runFor(SETTLE_TIME);
    assertThat(attempts).hasSize(1);

    holdsSteps = true;
    setJobState(Job.State.RUNNING);
    attempts.getFirst().release().complete(true);
    scheduler.runFor(SETTLE_TIME);
    assertThat(listEffectIndexes()).isEmpty();

    holdsSteps = false;
    attempts.getLast().release().complete(true);
    assertSucceedsWithEachEffectOnce(3);
  }

  @Test
  void keepsTheCauseOfAFailure() {
    startHeldJob();

    failFirstAttempt(ErrorCode.INVALID_DATA, "row=7 does not fit");
    scheduler.runFor(SETTLE_TIME);

    assertThat(getJob().getState()).isEqualTo(Job.State.FAILED);
    assertThat(getJob().getMessage()).isEqualTo("row=7 does not fit");
    assertThat(attempts).hasSize(1);
  }

  @Test
  void showsATransientFailureUntilAStepSucceeds() {
    startHeldJob();

    failFirstAttempt(ErrorCode.UNAVAILABLE, "no broker");

    waitUntil(() -> getJob().getMessage().equals("Retrying after: no broker"));
    assertSucceedsWithEachEffectOnce(3);
    assertThat(getJob().getMessage()).isEmpty();
  }

  @Test
  void failsJobsOfAnUnknownKindAndKeepsTheLastHundred() {
    IntStream.range(0, 130).forEach(_ -> createJob("OTHER", 1));
    scheduler.runFor(SETTLE_TIME);

    assertThat(listJobs())
        .hasSize(100)
        .allMatch(job -> job.getState() == Job.State.FAILED)
        .allMatch(job -> job.getMessage().equals("This release has no job of kind='OTHER'"));
  }

  @Test
  void spreadsAThousandJobsEvenlyAsCoordinatorsLeaveAndReturn() {
    holdsSteps = true;
    Command command = Command.newBuilder().setCreateJob(defineJob(KIND, 1)).build();
    for (int count = 0; count < 1_002; count++) {
      var _ = getServices().context().master().execute(command);
      scheduler.runFor(Duration.ofMillis(10));
    }
    scheduler.runFor(SETTLE_TIME);
    assertThat(countJobsByRunner().values()).containsExactly(334L, 334L, 334L);
    CoordinatorHost master = cluster.getMaster();

    master.getProcess().kill();
    scheduler.runFor(SETTLE_TIME);
    assertThat(countJobsByRunner()).doesNotContainKey(master.getAddress());
    assertThat(countJobsByRunner().values()).containsExactly(501L, 501L);

    restartCoordinator(master);
    scheduler.runFor(SETTLE_TIME);
    assertThat(countJobsByRunner().values()).containsExactly(334L, 334L, 334L);
  }

  /** Starts a job of three steps, whose first attempt waits for the test. Returns its runner. */
  private CoordinatorHost startHeldJob() {
    holdsSteps = true;
    createJob(KIND, 3);
    waitUntil(() -> attempts.size() == 1);
    holdsSteps = false;
    return getRunner(getJob());
  }

  private void createJob(String kind, int stepCount) {
    Command command = Command.newBuilder().setCreateJob(defineJob(kind, stepCount)).build();
    waitUntil(getServices().context().master().execute(command)::isDone);
  }

  private static Job.Builder defineJob(String kind, int stepCount) {
    return Job.newBuilder()
        .setKind(kind)
        .setDefinition(ByteString.copyFromUtf8(String.valueOf(stepCount)))
        .setProgress(ByteString.copyFromUtf8("0"));
  }

  private void failFirstAttempt(ErrorCode code, String message) {
    attempts.getFirst().release().completeExceptionally(new YardmasterException(code, message));
  }

  private void assertSucceedsWithEachEffectOnce(int stepCount) {
    waitUntil(() -> getJob().getState() == Job.State.SUCCEEDED);
    scheduler.runFor(SETTLE_TIME);
    assertThat(listEffectIndexes()).isEqualTo(IntStream.range(0, stepCount).boxed().toList());
  }

  private List<Integer> listEffectIndexes() {
    return cluster.getCommittedImage().catalog().databaseIds().keySet().stream()
        .filter(name -> name.startsWith(DATABASE_PREFIX))
        .map(
            name ->
                Integer.valueOf(name.substring(DATABASE_PREFIX.length(), name.lastIndexOf('_'))))
        .sorted()
        .toList();
  }

  private Map<String, Long> countJobsByRunner() {
    return listJobs().stream().collect(groupingBy(Job::getRunner, counting()));
  }

  private Job getJob() {
    return listJobs().getFirst();
  }

  private static int getStepIndex(Job job) {
    return Integer.parseInt(job.getProgress().toStringUtf8());
  }
}
