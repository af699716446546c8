package io.yardmaster.master.context;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Setting;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.metadata.replay.JournalReplay;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Raft term of this coordinator as master: the only way in which its components reach the
 * journal, the nodes and the clock.
 *
 * <p>Every method and callback runs on the master's event loop, and no callback runs after {@link
 * #close}. So components need no locks and no shutdown code, and all their state is soft: the next
 * master rebuilds it from the image.
 */
public final class MasterContext {
  private static final Logger logger = LoggerFactory.getLogger(MasterContext.class);

  private record Alert(String message, Predicate<MetadataImage> subjectExists) {}

  private final MasterEnvironment environment;
  private final long raftTerm;
  private final Runnable restartHandler;
  private final JournalWriter journalWriter;
  private final PendingCommandQueue pendingCommands;
  private final CommitGate commitGate = new CommitGate(this);
  private final Map<String, Alert> alerts = new TreeMap<>();
  private final Map<Long, EventLoop.Cancellable> timersById = new HashMap<>();
  private long nextTimerId;
  private boolean closed;

  /** {@code restartHandler} runs after {@link #restart}, and if a callback throws. */
  public MasterContext(MasterEnvironment environment, long raftTerm, Runnable restartHandler) {
    this.environment = environment;
    this.raftTerm = raftTerm;
    this.restartHandler = restartHandler;
    journalWriter = new JournalWriter(environment, raftTerm, this::execute);
    pendingCommands = new PendingCommandQueue(journalWriter.getImage().nodes().size());
  }

  public static boolean isAccepted(Outcome outcome) {
    return outcome.getErrorCode().isEmpty();
  }

  public MasterEnvironment getEnvironment() {
    return environment;
  }

  public CommitGate getCommitGate() {
    return commitGate;
  }

  public <T> T getSetting(Setting<T> setting) {
    return environment.settings().get(setting);
  }

  /** Returns the committed state. Node commands follow from it alone, never from proposals (S2). */
  public MetadataImage getImage() {
    return journalWriter.getImage();
  }

  /** Returns the index of {@link #getImage}. */
  public ReplicaIndex getReplicaIndex() {
    return environment.stateMachine().getReplicaIndex(getImage());
  }

  /** Returns an upper bound of the journal indexes that were applied at feature level 1. */
  public long getMaxLevelOneIndex() {
    return environment.stateMachine().getMaxLevelOneIndex();
  }

  public TransactionStore getTransactionStore() {
    return environment.stateMachine().getTransactionStore(getImage());
  }

  /** Journals {@code record}. Records are applied, and their callbacks run, in proposal order. */
  public void propose(JournalRecord.Builder record, Consumer<Outcome> callback) {
    environment.loop().checkThread();
    journalWriter.propose(record.build(), /* sharesEntryWithPrevious= */ false, callback);
  }

  /** Journals one or more {@code records} in one entry, so that a failover keeps all or none. */
  public void proposeTogether(List<JournalRecord> records, Consumer<List<Outcome>> callback) {
    environment.loop().checkThread();
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      journalWriter.propose(
          records.get(index),
          /* sharesEntryWithPrevious= */ index > 0,
          outcome -> {
            outcomes.add(outcome);
            if (outcomes.size() == records.size()) {
              callback.accept(outcomes);
            }
          });
    }
  }

  /**
   * Returns the result of {@code record} on the committed state, without journaling it. Throws
   * {@code INTERNAL_ERROR} if the record would stop the members.
   */
  public AppliedEntry previewRecord(JournalRecord record) {
    return previewRecord(record, getImage());
  }

  /** Like {@link #previewRecord(JournalRecord)}, on the {@code image} of an earlier preview. */
  public AppliedEntry previewRecord(JournalRecord record, MetadataImage image) {
    return JournalReplay.previewRecord(
        new TransactionStore(getTransactionStore().store(), image), record, currentTimeMillis());
  }

  public boolean isJournalOverloaded() {
    return journalWriter.isOverloaded();
  }

  /**
   * Runs {@code callback} only if a majority confirms, after this call, that the term is current.
   */
  public void confirmLeadership(Runnable callback) {
    MetadataJournal<AppliedEntry> journal = environment.journal();
    journal
        .awaitReadBarrier()
        .thenRun(
            () -> {
              if (journal.getLeader().filter(leader -> leader.term() == raftTerm).isPresent()) {
                execute(callback);
              }
            });
  }

  /** Starts a request to a node, stamped with this term's epoch. */
  public Request.Builder newRequest(long nodeId) {
    return getImage().newRequest(nodeId);
  }

  /**
   * Sends {@code request} to the node that it names. Without a reply, {@code callback} gets one
   * with {@code STATUS_UNSPECIFIED} and the cause as its message.
   */
  public void callNode(Request.Builder request, Duration timeout, Consumer<Reply> callback) {
    callNode(request, TrafficClass.COMMAND, timeout, callback);
  }

  /** For calls that carry rows, which must not delay the commands on the same connection (N2). */
  public void callNode(
      Request.Builder request,
      TrafficClass trafficClass,
      Duration timeout,
      Consumer<Reply> callback) {
    environment.loop().checkThread();
    StorageNode node = getImage().nodes().get(request.getNodeId());
    if (node == null) {
      execute(() -> callback.accept(Reply.newBuilder().setMessage("The node was dropped").build()));
      return;
    }
    Request message = request.build();
    if (message.hasHeartbeat()) {
      sendRequest(
          node,
          TrafficClass.HEARTBEAT,
          message,
          timeout,
          callback.andThen(_ -> pendingCommands.releaseCommands(node.getId())));
    } else {
      pendingCommands.sendOrHold(
          new PendingCommandQueue.Command(
              message,
              (stamped, handler) -> sendRequest(node, trafficClass, stamped, timeout, handler),
              callback));
    }
  }

  /**
   * Schedules a node's probe and its first heartbeat. Either runs earlier if a command waits for
   * it, and the probe does not run after the heartbeat.
   */
  public void scheduleFirstHeartbeat(
      long nodeId,
      Duration probeDelay,
      Runnable sendProbe,
      Duration heartbeatDelay,
      Runnable sendHeartbeat) {
    pendingCommands.deferHeartbeat(
        nodeId,
        sendProbe,
        () -> {
          if (getImage().nodes().containsKey(nodeId)) {
            sendHeartbeat.run();
          } else {
            pendingCommands.releaseCommands(nodeId); // A dropped node gets no heartbeat.
          }
        });
    if (probeDelay.compareTo(heartbeatDelay) < 0) {
      schedule(probeDelay, () -> pendingCommands.sendDeferredProbe(nodeId));
    }
    schedule(heartbeatDelay, () -> pendingCommands.sendDeferredHeartbeat(nodeId));
  }

  /**
   * Has a node describe itself, with a heartbeat that quotes no process and so changes nothing
   * (H3). If the first heartbeat is still deferred then, {@code allowsStoredEpoch} decides whether
   * it stays so.
   */
  public void probeNode(StorageNode node, Duration timeout, Predicate<Reply> allowsStoredEpoch) {
    long nodeId = node.getId();
    HeartbeatRequest.Builder heartbeat =
        HeartbeatRequest.newBuilder().setMasterAddress(getImage().cluster().getMasterAddress());
    sendRequest(
        node,
        TrafficClass.HEARTBEAT,
        newRequest(nodeId).setHeartbeat(heartbeat).build(),
        timeout,
        reply -> {
          if (pendingCommands.isHeartbeatDeferred(nodeId) && allowsStoredEpoch.test(reply)) {
            pendingCommands.useStoredEpoch(nodeId, reply.getEpoch());
          } else {
            pendingCommands.sendDeferredHeartbeat(nodeId);
          }
        });
  }

  private void sendRequest(
      StorageNode node,
      TrafficClass trafficClass,
      Request request,
      Duration timeout,
      Consumer<Reply> callback) {
    environment
        .storageClient()
        .call(node.getAddress(), trafficClass, request, timeout)
        .whenComplete(
            (reply, failure) ->
                execute(
                    () ->
                        callback.accept(
                            failure == null
                                ? reply
                                : Reply.newBuilder()
                                    .setMessage(String.valueOf(failure.getMessage()))
                                    .build())));
  }

  /** Runs {@code computation} off the loop, so it may only read immutable state. */
  public <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(computation, environment.backgroundExecutor());
    result.whenComplete((_, _) -> execute(() -> callback.accept(result.join())));
  }

  /** Queues {@code task} on the loop. Any thread may call this method. */
  public void execute(Runnable task) {
    environment.loop().execute(() -> runUnlessClosed(task));
  }

  @CanIgnoreReturnValue
  public EventLoop.Cancellable schedule(Duration delay, Runnable task) {
    environment.loop().checkThread();
    long timerId = nextTimerId++;
    EventLoop.Cancellable timer =
        environment
            .loop()
            .schedule(
                delay,
                () -> {
                  timersById.remove(timerId);
                  runUnlessClosed(task);
                });
    timersById.put(timerId, timer);
    return () -> {
      timersById.remove(timerId);
      timer.cancel();
    };
  }

  public void scheduleRepeatedly(Duration interval, Runnable task) {
    schedule(
        interval,
        () -> {
          task.run();
          scheduleRepeatedly(interval, task);
        });
  }

  public long nanoTime() {
    return environment.loop().nanoTime();
  }

  public boolean hasElapsed(Duration duration, long startNanos) {
    return nanoTime() - startNanos >= TimeUnit.NANOSECONDS.convert(duration);
  }

  public long currentTimeMillis() {
    return environment.loop().currentTimeMillis();
  }

  /**
   * Shows operators a condition that the master cannot resolve, until it is cleared or {@code
   * subjectExists} finds that its node, table or partition was dropped.
   */
  public void raiseAlert(String key, Predicate<MetadataImage> subjectExists, String message) {
    environment.loop().checkThread();
    if (alerts.put(key, new Alert(message, subjectExists)) == null) {
      logger.warn(message);
    }
  }

  public void clearAlert(String key) {
    alerts.remove(key);
  }

  public List<String> getAlerts() {
    environment.loop().checkThread();
    alerts.values().removeIf(alert -> !alert.subjectExists().test(getImage()));
    return alerts.values().stream().map(Alert::message).toList();
  }

  /** Closes the term, so that the master begins it again with fresh soft state. */
  public void restart() {
    close();
    restartHandler.run();
  }

  /** Also cancels the timers, which would retain the term's state for up to days. */
  public void close() {
    closed = true;
    timersById.values().forEach(EventLoop.Cancellable::cancel);
    timersById.clear();
  }

  private void runUnlessClosed(Runnable task) {
    if (closed) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      restart();
      throw e;
    }
  }
}
