package io.yardmaster.query.resource;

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
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.spill.WorkspaceContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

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

  private final QueryServices services;
  private final RequestControl control;
  private final QueryPermit permit;
  private final ScanClassifier classifier;
  private final QueryMemory.Account memory;
  private final LocalOperatorFactory operatorFactory;
  private volatile DispatchContext dispatch;
  private boolean canRestart = true;
  private boolean hasDecodedCachedRows;

  public AttemptResources(
      QueryServices services,
      PhysicalPlan plan,
      QueryOptions options,
      DispatchContext dispatch,
      RequestControl control,
      QueryPermit permit) {
    this.services = services;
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

  /**
   * Waits until the query may send {@code scans}, after which {@link #startStage} does not wait for
   * any part of them. Call it before taking on work for which other queries will wait.
   */
  public void admitScans(List<PartitionScan> scans) {
    ResourceGroup group = scans.isEmpty() ? null : classifier.classifyScans(scans);
    if (group != null) {
      enterGroup(group);
      if (group != ResourceGroup.SMALL_QUERIES) {
        dispatch =
            dispatch.withPacing(() -> control.requestPermit(ResourceGroup.PACED_FRAGMENTS, 1));
      }
    }
    if (group == ResourceGroup.EXPORTS) {
      awaitExportMemory();
    }
  }

  /** Sends the fragments of {@code stage}, once the query has the permit for its scans. */
  public StageOutput startStage(Stage stage) {
    List<PartitionScan> scans = listScans(stage);
    admitScans(scans);
    classifier.addSentScans(scans);
    return services.dispatcher().startStage(stage, dispatch);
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
    }
    memory.reportUsage();
  }

  public void markCachedRowsDecoded() {
    hasDecodedCachedRows = true;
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

  public void releaseMemory() {
    memory.release();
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
