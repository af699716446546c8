package io.yardmaster.query.resource;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.NodeQueues;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.dispatch.DispatchContext;
import io.yardmaster.query.dispatch.NodePermits;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.spill.WorkspaceContext;
import io.yardmaster.resultcache.store.ScanRate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the operators of one attempt their memory and their stages, each once the query has the
 * permit for it, and releases the memory at the end. Confined to the query's thread.
 */
public final class AttemptResources {
  private static final Duration EXPORT_POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * With the time of its pacing, an export must start within the nodes' retention of its versions.
   */
  private static final int MAX_EXPORT_POLL_COUNT = 180;

  /** A query that has computed for this long queues before it goes on. */
  private static final long MAX_UNQUEUED_COMPUTE_NANOS = Duration.ofMillis(100).toNanos();

  /** The same if its earlier runs were long. */
  private static final long MAX_UNQUEUED_COMPUTE_NANOS_OF_LONG_PLAN =
      Duration.ofMillis(5).toNanos();

  private record SentScan(
      ScanHistory.Profile profile, List<PartitionScan> scans, StageOutput output) {}

  private final QueryServices services;
  private final RequestControl control;
  private final QueryPermit permit;
  private final ScanClassifier classifier;
  private final QueryMemory.Account memory;
  private final LocalOperatorFactory operatorFactory;
  private final boolean expectsLongComputation;
  private final long maxUnqueuedComputeNanos;
  private final List<SentScan> sentScans = new ArrayList<>(2);
  private volatile DispatchContext dispatch;
  private boolean canRestart = true;
  private boolean hasDecodedCachedRows;

  public AttemptResources(
      QueryServices services,
      PhysicalPlan plan,
      QueryOptions options,
      DispatchContext dispatch,
      RequestControl control,
      QueryPermit permit,
      boolean expectsLongComputation) {
    this.services = services;
    this.expectsLongComputation = expectsLongComputation;
    this.maxUnqueuedComputeNanos =
        expectsLongComputation
            ? MAX_UNQUEUED_COMPUTE_NANOS_OF_LONG_PLAN
            : MAX_UNQUEUED_COMPUTE_NANOS;
    this.dispatch = dispatch;
    this.control = control;
    this.permit = permit;
    this.classifier =
        new ScanClassifier(plan, services.largeTabletCount(), services.largeRowCount());
    this.memory = services.memory().new Account(options);
    this.operatorFactory =
        new LocalOperatorFactory(
            services.compiler(),
            new WorkspaceContext(
                control::checkRunning,
                memory.getBufferBytes(),
                memory::createReservation,
                services.admission().getSpillSpace().new QueryFiles()::createFile,
                tasks -> services.admission().getWorkerThreads().tryStartTasks(control, tasks)));
  }

  public RequestControl getControl() {
    return control;
  }

  /** Returns the context for the scans that have been admitted. Any thread may call it. */
  public DispatchContext getDispatchContext() {
    return dispatch;
  }

  public ExpressionCompiler getCompiler() {
    return services.compiler();
  }

  public LocalOperatorFactory getOperatorFactory() {
    return operatorFactory;
  }

  public ScanHistory getScanHistory() {
    return services.scanHistory();
  }

  /**
   * Waits until the query may send {@code scans}, after which {@link #startStage} does not wait for
   * any part of them. Call it before taking on work for which other queries will wait.
   */
  public void admitScans(List<PartitionScan> scans, ScanRate rate) {
    if (scans.isEmpty()) {
      return;
    }
    ScanClass scanClass = classifier.classifyScans(scans, rate);
    ResourceGroup group = scanClass.getGroup();
    if (group != null) {
      enterGroup(group);
      dispatch = dispatch.withPacing(() -> control.requestPermit(ResourceGroup.PACED_FRAGMENTS, 1));
    } else if (dispatch.fragmentPermits() == null) {
      Admission admission = services.admission();
      NodeQueues queues =
          scanClass == ScanClass.POINT ? admission.getPointQueues() : admission.getSmallQueues();
      dispatch = dispatch.withNodePermits(new NodePermits(queues, control.getUser()));
    }
    if (group == ResourceGroup.EXPORTS) {
      awaitExportMemory();
    }
  }

  /** Sends the fragments of {@code stage}, once the query has the permit for its scans. */
  public StageOutput startStage(Stage stage, ScanHistory.@Nullable Profile profile) {
    List<PartitionScan> scans = listScans(stage);
    ScanRate rate = ScanHistory.getRate(profile);
    admitScans(scans, rate);
    classifier.addSentScans(scans, rate);
    StageOutput output = services.dispatcher().startStage(stage, dispatch);
    if (profile != null) {
      sentScans.add(new SentScan(profile, scans, output));
    }
    return output;
  }

  public Operator createReader(StageOutput output, List<DataType> types) {
    return new StageReader(output, types, control, createReservation());
  }

  public MemoryReservation createReservation() {
    return memory.createReservation();
  }

  /** Runs before each batch of each operator, and throws to end the attempt. */
  public void checkCanContinue() {
    control.checkRunning();
    if (canRestart && memory.isMemoryIntensive()) {
      enterGroup(ResourceGroup.MEMORY_INTENSIVE_QUERIES);
    } else if (canRestart && control.getComputeNanos() > maxUnqueuedComputeNanos) {
      enterGroup(ResourceGroup.CPU_INTENSIVE_QUERIES);
    }
    memory.reportUsage();
  }

  /** Selecting millions of cached rows precedes their first reservation, and so the first check. */
  public void beginDecodingCachedRows() {
    hasDecodedCachedRows = true;
    if (canRestart && expectsLongComputation) {
      enterGroup(ResourceGroup.CPU_INTENSIVE_QUERIES);
    }
  }

  /** Returns whether the attempt may have needed more memory than one that bypasses the cache. */
  public boolean hasDecodedCachedRows() {
    return hasDecodedCachedRows;
  }

  /** Returns how much an operator holds before it spills. */
  public long getBufferBytes() {
    return memory.getBufferBytes();
  }

  /** Returns false once the client may have seen a row. */
  public boolean canRestart() {
    return canRestart;
  }

  /** Declares that the whole result is computed. */
  public void finishResult() {
    canRestart = false;
    permit.release();
  }

  /**
   * Declares that the rest of the result is computed as the client reads.
   *
   * @param rejectionHandler waits for memory to become free, or throws its argument
   */
  public void beginStreaming(Consumer<RejectedException> rejectionHandler) {
    while (canRestart) {
      try {
        memory.beginStreaming();
        canRestart = false;
      } catch (RejectedException e) {
        if (!permit.isMemoryIntensive()) {
          throw e;
        }
        // The client of the permit's previous holder may still be reading.
        rejectionHandler.accept(e);
      }
    }
  }

  /** Releases the memory, and records what the finished scans have cost. Idempotent. */
  public void close() {
    memory.release();
    for (SentScan sent : sentScans) {
      if (sent.output().isFinished()) {
        sent.profile().recordScan(sent.scans(), sent.output().sumStatistics());
      }
    }
    sentScans.clear();
  }

  private void awaitExportMemory() {
    for (int pollCount = 0; !memory.tryAdmitExport(); pollCount++) {
      if (pollCount == MAX_EXPORT_POLL_COUNT) {
        throw memory.rejectExport();
      }
      permit.leaveGroup(); // Other users' exports may fit.
      control.sleep(EXPORT_POLL_INTERVAL);
      enterGroup(ResourceGroup.EXPORTS);
    }
  }

  /** Queries that waited with much memory could leave none for those that they wait for. */
  private void enterGroup(ResourceGroup group) {
    if (!permit.requestGroup(group)) {
      if (canRestart && memory.holdsSignificantMemory()) {
        throw new QueryPermit.NotGrantedException();
      }
      permit.awaitGrant();
    }
  }

  private static List<PartitionScan> listScans(Stage stage) {
    List<PartitionScan> scans = new ArrayList<>(stage.partitions());
    stage.sources().forEach(source -> scans.addAll(listScans(source)));
    return scans;
  }
}
