package io.yardmaster.master.scale;

import com.google.protobuf.MessageLite;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/** The journal and the peer calls of a cluster with one coordinator, without a log or sockets. */
final class SoleCoordinator implements MetadataJournal<AppliedEntry>, PeerClient, PeerServer {
  private final String address;
  private final MetadataStateMachine stateMachine;
  private final Executor replayExecutor;
  private final List<LeadershipListener> listeners = new CopyOnWriteArrayList<>();
  private final Map<RpcMethod<?, ?>, Handler<?, ?>> handlers = new ConcurrentHashMap<>();
  private volatile ReportHandler reportHandler;
  private volatile long term;

  SoleCoordinator(String address, MetadataStateMachine stateMachine, Executor replayExecutor) {
    this.address = address;
    this.stateMachine = stateMachine;
    this.replayExecutor = replayExecutor;
  }

  /** Replaces the master at once, as after an election that took no time. */
  void beginNextTerm() {
    replayExecutor.execute(
        () -> {
          long nextTerm = term + 1;
          term = nextTerm;
          for (LeadershipListener listener : listeners) {
            listener.onLeaderStart(nextTerm);
            listener.onLeaderChange(getLeader());
          }
        });
  }

  Status deliverReport(EncodedReport report) {
    return reportHandler.acceptReport(report);
  }

  @Override
  public CompletableFuture<AppliedEntry> append(long expectedTerm, byte[] entry) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (expectedTerm != term) {
            throw new IllegalStateException("expectedTerm=%d has ended".formatted(expectedTerm));
          }
          long index = stateMachine.getImage().journalIndex() + 1;
          return stateMachine.apply(index, expectedTerm, ByteBuffer.wrap(entry));
        },
        replayExecutor);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return CompletableFuture.allOf();
  }

  @Override
  public Optional<Leader> getLeader() {
    return term == 0 ? Optional.empty() : Optional.of(new Leader(address, term));
  }

  @Override
  public void addListener(LeadershipListener listener) {
    listeners.add(listener);
  }

  @Override
  public Membership getMembership() {
    return new Membership(List.of(address), List.of());
  }

  @Override
  public JournalStatus getStatus() {
    return new JournalStatus(
        JournalStatus.State.LEADER, term, stateMachine.getImage().journalIndex(), "");
  }

  @Override
  public CompletableFuture<Void> transferLeadership(Optional<String> targetAddress) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> addMember(String memberAddress, MemberRole role) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> removeMember(String memberAddress) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> checkRemoval(String memberAddress) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void stopDivergedMember(String reason) {
    throw new IllegalStateException(reason);
  }

  @Override
  @SuppressWarnings("unchecked") // The key's types are those of its handler.
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String peerAddress, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return ((Handler<Q, R>) handlers.get(method)).handleRequest(request);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler) {
    handlers.put(method, handler);
  }

  @Override
  public void registerReportHandler(ReportHandler handler) {
    reportHandler = handler;
  }
}
