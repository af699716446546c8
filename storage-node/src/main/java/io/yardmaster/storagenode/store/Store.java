package io.yardmaster.storagenode.store;

import com.google.protobuf.ByteString;
import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.DataDirectory;
import io.yardmaster.storagenode.log.LogAddress;
import io.yardmaster.storagenode.log.SegmentLog;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.Definitions;
import io.yardmaster.storagenode.rowset.RunWriter;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.runtime.NodeLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The state of a data directory, and the only way to change it. Thread-safe.
 *
 * <p>One lock orders all mutations, and the log has the same order. Epochs are checked under that
 * lock, which is what makes raising the epoch a barrier (H5). Nothing waits for the disk under it.
 */
public final class Store implements Closeable {
  private static final int RANDOM_ID_BYTES = 16;

  /** The changes that rebuild the state as of {@code logAddress}. */
  record Snapshot(long logAddress, List<Change> changes) {}

  /** Appends blocks that no rowset refers to yet. Their space is not reclaimed while it is open. */
  public final class BlockWriter implements RunWriter.BlockSink, AutoCloseable {
    private final long startAddress = log.getEndAddress();

    @Override
    public Block writeBlock(byte[] bytes, int rowCount) {
      committer.limitQueuedBytes();
      return new Block(log.appendBlock(bytes), bytes.length, rowCount);
    }

    @Override
    public void close() {
      synchronized (Store.this) {
        blockWriters.remove(this);
      }
    }
  }

  private final ByteString incarnationId = createRandomId();
  private final Definitions definitions = new Definitions();
  private final LatestState latestState = new LatestState();
  private final DurableState durableState = new DurableState();
  private final DataDirectory directory;
  private final SegmentLog log;
  private final GroupCommitter committer;
  private volatile long checkpointAddress;
  private volatile int checkpointBytes;

  // Guarded by this.
  private final LinkedHashSet<BlockWriter> blockWriters = new LinkedHashSet<>();
  private StateEncoder recordEncoder = new StateEncoder();
  private long changeSequence;

  /** Recovers the store in {@code path}, or creates one. */
  public Store(Path path, Executor threads) throws IOException {
    directory =
        new DataDirectory(
            path,
            () ->
                new StateEncoder().encodeChanges(List.of(new Change.SetStoreId(createRandomId()))));
    try {
      StateDecoder decoder = new StateDecoder(definitions);
      Consumer<byte[]> replayer =
          bytes ->
              decoder
                  .decodeChanges(bytes)
                  .forEach(change -> latestState.applyChange(change).accept(durableState));
      DataDirectory.Checkpoint checkpoint = directory.readCheckpoint();
      checkpointAddress = checkpoint.logAddress();
      checkpointBytes = checkpoint.state().length;
      replayer.accept(checkpoint.state());
      log = new SegmentLog(directory, checkpointAddress, replayer);
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
    durableState.advanceTo(0);
    committer = new GroupCommitter(log, threads);
  }

  public ByteString getStoreId() {
    return latestState.getStoreId();
  }

  public ByteString getIncarnationId() {
    return incarnationId;
  }

  public Definitions getDefinitions() {
    return definitions;
  }

  public SegmentSet getSegments() {
    return log.getSegments();
  }

  public long getFsyncCount() {
    return log.getFsyncCount();
  }

  /** Outside a mutation, only the methods that the result allows to any thread may be called. */
  public LatestState getLatestState() {
    return latestState;
  }

  public DurableState getDurableState() {
    return durableState;
  }

  /**
   * Runs {@code order} if the epoch of {@code call} is the stored one (O1). The reply, even a
   * refusal, is sent once the state that it rests on is durable (O4). Only the call's handler may
   * use this.
   */
  public void executeOrder(Call call, BiConsumer<Mutation, Reply.Builder> order) {
    synchronized (this) {
      try {
        latestState.getIdentity().checkEpoch(call.getRequest().getEpoch());
        Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK);
        update(mutation -> order.accept(mutation, reply));
        queueReply(call, reply);
      } catch (EngineException refusal) {
        queueReply(call, RequestException.toReply(refusal));
      }
    }
    committer.scheduleCommit(call);
  }

  /** Refuses an invalid order, with the status of O1 if that applies too. */
  public void refuseOrder(Call call, EngineException refusal) {
    executeOrder(
        call,
        (_, _) -> {
          throw refusal;
        });
  }

  /**
   * Commits, and answers an order that ran in the background. {@code replyFactory} runs under the
   * lock, so that the reply agrees with its {@code change_sequence}.
   */
  public void finishOrder(Call call, Supplier<Reply.Builder> replyFactory) {
    synchronized (this) {
      queueReply(call, replyFactory.get());
    }
    commit();
  }

  /** Adds O6's fields, as of now, to a reply that is about to be read from the durable state. */
  public Reply.Builder addDurablePosition(Reply.Builder reply) {
    return reply
        .setEpoch(durableState.getIdentity().epoch())
        .setIncarnationId(incarnationId)
        .setChangeSequence(durableState.getChangeSequence());
  }

  /** Runs {@code updater} under the lock. Its changes become durable with the next commit. */
  public synchronized void update(Consumer<Mutation> updater) {
    Mutation mutation = new Mutation(latestState, durableState, log, changeSequence);
    try {
      updater.accept(mutation);
    } finally {
      if (!mutation.getChanges().isEmpty()) {
        changeSequence = mutation.getChangeSequence();
        log.appendRecord(recordEncoder.encodeChanges(mutation.getChanges()));
        committer.addAction(mutation::updateDurableState);
      }
    }
  }

  /**
   * Runs {@code action} once all changes so far are durable. Only the call's handler may use this.
   */
  public void runAfterCommit(Call call, Runnable action) {
    committer.addAction(action);
    committer.scheduleCommit(call);
  }

  /** Returns once all changes and blocks so far are durable. Must not be called in a mutation. */
  public void commit() {
    committer.commit();
  }

  /** Returns the sequence of the latest change, which may not be durable yet. */
  public synchronized long getChangeSequence() {
    return changeSequence;
  }

  public synchronized BlockWriter openBlockWriter() {
    BlockWriter writer = new BlockWriter();
    blockWriters.add(writer);
    return writer;
  }

  /** Durably marks a replica as corrupt (T3), and returns the refusal of the read that found it. */
  public RequestException markCorrupt(ReplicaIds ids, DamagedDataException damage) {
    String message =
        "The replica of tablet_id=%d is corrupt: %s".formatted(ids.tabletId(), damage.getMessage());
    NodeLog.logMessage(message);
    update(
        mutation -> {
          Replica replica = latestState.findReplica(ids.tabletId());
          if (replica != null && replica.getIds().equals(ids) && !replica.isCorrupt()) {
            mutation.applyChange(new Change.MarkCorrupt(ids.tabletId()));
          }
        });
    commit();
    return new RequestException(Status.CORRUPT_REPLICA, message);
  }

  /** Closes the files without a last commit, so that every shutdown is recovered like a crash. */
  @Override
  public void close() throws IOException {
    committer.stop();
    try (directory) {
      log.close();
    }
  }

  /** Returns the lowest segment that can hold blocks which the state will refer to only later. */
  synchronized int getFirstUnsettledSegmentId() {
    return LogAddress.getSegmentId(
        blockWriters.isEmpty() ? log.getEndAddress() : blockWriters.getFirst().startAddress);
  }

  /** Returns the segment in which replay would start. */
  int getCheckpointSegmentId() {
    return LogAddress.getSegmentId(checkpointAddress);
  }

  int getCheckpointBytes() {
    return checkpointBytes;
  }

  synchronized Snapshot takeSnapshot() {
    recordEncoder = new StateEncoder(); // Replay from here will not have read earlier definitions.
    return new Snapshot(log.getEndAddress(), latestState.toChanges());
  }

  /** No block may have moved since {@code snapshot} was taken. */
  void writeCheckpoint(Snapshot snapshot) throws IOException {
    byte[] state = new StateEncoder().encodeChanges(snapshot.changes());
    commit();
    directory.writeCheckpoint(new DataDirectory.Checkpoint(snapshot.logAddress(), state));
    checkpointAddress = snapshot.logAddress();
    checkpointBytes = state.length;
  }

  private void queueReply(Call call, Reply.Builder reply) {
    reply
        .setEpoch(latestState.getIdentity().epoch())
        .setIncarnationId(incarnationId)
        .setChangeSequence(changeSequence);
    committer.addAction(() -> call.sendReply(reply));
  }

  private static ByteString createRandomId() {
    byte[] id = new byte[RANDOM_ID_BYTES];
    new SecureRandom().nextBytes(id);
    return ByteString.copyFrom(id);
  }
}
