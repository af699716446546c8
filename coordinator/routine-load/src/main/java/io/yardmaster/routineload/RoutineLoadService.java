package io.yardmaster.routineload;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.SecretCipher;
import io.yardmaster.common.Secrets;
import io.yardmaster.common.Setting;
import io.yardmaster.ingest.stream.RecordLoader;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.routineload.proto.JobDefinition;
import io.yardmaster.routineload.proto.TaskStatus;
import io.yardmaster.routineload.proto.TaskStatusList;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.RpcSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this coordinator's share of all routine loads, on virtual threads. Thread-safe. */
public final class RoutineLoadService implements AutoCloseable {
  public static final Setting<List<String>> ALLOWED_BROKERS =
      Setting.ofList(
          "routine_load_brokers",
          "",
          "The Kafka brokers, as HOST:PORT, that a user without ADMIN_PRIV may name in a routine load.");

  private static final Logger logger = LoggerFactory.getLogger(RoutineLoadService.class);
  private static final RpcMethod<Empty, TaskStatusList> LIST_TASKS =
      new RpcMethod<>("routine-load.tasks", Empty.parser(), TaskStatusList.parser());
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final int ROUNDS_PER_MEASUREMENT = 10;

  /** What the share of a job was computed from. */
  private record AssignmentInput(long step, int partitionCount, List<String> addresses) {}

  private final RoutineLoadContext context;
  private final ClusterContext cluster;
  private final JobEditor editor;
  private final String ownAddress;
  private final Map<Long, RoutineLoadTask> tasksByJobId = new ConcurrentHashMap<>();
  private final Map<Long, AssignmentInput> inputsByJobId = new HashMap<>();
  private final TopicMonitor monitor = new TopicMonitor();
  private final RoutineLoadMetrics metrics;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread thread;

  private RoutineLoadService(RoutineLoadContext context, SecretCipher cipher) {
    this.context = context;
    cluster = context.cluster();
    editor = new JobEditor(context, cipher);
    ownAddress = cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
    metrics = new RoutineLoadMetrics(cluster.meterRegistry());
    thread = Thread.ofVirtual().name("routine-loads").unstarted(this::runRounds);
  }

  public static RoutineLoadService start(
      ClusterContext cluster,
      Admission admission,
      RecordLoader loader,
      LoadPrivilegeCheck privilegeCheck) {
    SecretCipher cipher =
        new SecretCipher(
            "routine load properties",
            Secrets.readSecret(cluster.settings(), RpcSettings.CLUSTER_SECRET_FILE));
    RoutineLoadService service =
        new RoutineLoadService(
            new RoutineLoadContext(
                cluster,
                loader,
                privilegeCheck,
                new KafkaConnections(cipher),
                new FetchMemory(admission.getMemory(MemoryShare.LOADS)),
                new BatchPacer()),
            cipher);
    cluster
        .peerServer()
        .register(
            LIST_TASKS,
            _ ->
                CompletableFuture.supplyAsync(
                    () ->
                        TaskStatusList.newBuilder()
                            .addAllTasks(service.measureTasks(cluster.metadata().getImage()))
                            .build(),
                    Thread::startVirtualThread));
    service.thread.start();
    return service;
  }

  public JobEditor getEditor() {
    return editor;
  }

  /** Returns the tasks of the coordinators that answer, by job id. Blocks for up to a second. */
  public ListMultimap<Long, TaskStatus> fetchTasks(MetadataImage image) {
    if (!image.supports(Feature.STREAM_JOBS)) {
      return ImmutableListMultimap.of();
    }
    List<CompletableFuture<TaskStatusList>> replies =
        cluster.listLivePeerAddresses().stream()
            .map(
                address ->
                    cluster
                        .peerClient()
                        .call(address, LIST_TASKS, Empty.getDefaultInstance(), PEER_TIMEOUT)
                        .exceptionally(_ -> TaskStatusList.getDefaultInstance()))
            .toList();
    List<TaskStatus> tasks = new ArrayList<>(measureTasks(image));
    replies.forEach(reply -> tasks.addAll(reply.join().getTasksList()));
    return Multimaps.index(tasks, TaskStatus::getJobId);
  }

  @Override
  public void close() {
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runRounds() {
    for (long round = 0; !Uninterruptibles.awaitUninterruptibly(closed, ROUND_INTERVAL); round++) {
      try {
        MetadataImage image = cluster.metadata().getImage();
        updateTasks(image);
        if (round % ROUNDS_PER_MEASUREMENT == 0) {
          context.pacer().updateInterval();
          monitor.startRounds(tasksByJobId.values());
          metrics.updateGauges(image, measureTasks(image));
        }
      } catch (RuntimeException e) {
        logger.error("A round of the routine loads failed", e);
      }
    }
    tasksByJobId.values().forEach(RoutineLoadTask::close);
  }

  private void updateTasks(MetadataImage image) {
    List<String> addresses =
        cluster.health().getStatus().getCoordinatorsList().stream()
            .filter(coordinator -> coordinator.getAlive() && coordinator.getServing())
            .map(CoordinatorStatus::getRpcAddress)
            .sorted()
            .toList();
    Set<Long> removedIds = new HashSet<>(inputsByJobId.keySet());
    for (Job job : RoutineLoads.streamJobs(image).filter(job -> !Jobs.isFinished(job)).toList()) {
      removedIds.remove(job.getId());
      AssignmentInput input =
          new AssignmentInput(job.getStep(), job.getSourceOffsetsCount(), addresses);
      if (!input.equals(inputsByJobId.put(job.getId(), input))) {
        assignPartitions(image, job, addresses);
      }
      RoutineLoadTask task = tasksByJobId.get(job.getId());
      if (task != null && task.getStep() == job.getStep()) {
        task.updateReader(image, job);
      }
    }
    removedIds.forEach(inputsByJobId::remove);
    removedIds.forEach(this::removeTask);
  }

  private void assignPartitions(MetadataImage image, Job job, List<String> addresses) {
    JobDefinition definition = RoutineLoads.decodeDefinition(job);
    List<Integer> partitions =
        PartitionAssignment.selectPartitions(
            job.getId(),
            List.copyOf(RoutineLoads.decodeOffsets(job).keySet()),
            JobProperties.decode(definition.getPropertiesMap()).maxCoordinatorCount(),
            addresses,
            ownAddress);
    RoutineLoadTask previous = tasksByJobId.get(job.getId());
    if (partitions.isEmpty()) {
      removeTask(job.getId());
    } else if (previous == null
        || previous.getStep() != job.getStep()
        || !previous.getPartitions().equals(partitions)) {
      RoutineLoadTask task = new RoutineLoadTask(context, job, definition, partitions);
      // It takes the connection before the previous task releases that.
      task.updateReader(image, job);
      if (previous != null) {
        task.replaceTask(previous);
      }
      tasksByJobId.put(job.getId(), task);
    }
  }

  private void removeTask(long jobId) {
    RoutineLoadTask task = tasksByJobId.remove(jobId);
    if (task != null) {
      task.close();
    }
  }

  private List<TaskStatus> measureTasks(MetadataImage image) {
    long nowMillis = System.currentTimeMillis();
    List<TaskStatus> statuses = new ArrayList<>();
    tasksByJobId.forEach(
        (jobId, task) -> {
          Job job = image.jobs().get(jobId);
          if (job != null) {
            statuses.add(task.measureLag(job, nowMillis).setCoordinatorAddress(ownAddress).build());
          }
        });
    return statuses;
  }
}
