package io.yardmaster.consensus.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.consensus.PendingConfirmation;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.netty.NettyTransport;
import java.io.File;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;

/** A journal member with real sockets and files in the test's JVM, and its faults. */
final class TestMember implements PeerClient {
  /** Below the ephemeral range, so that no outgoing connection takes a stopped member's port. */
  private static final AtomicInteger NEXT_PORT = new AtomicInteger(14_000);

  /** UDP sockets on the members' ports, which keep concurrent JVMs off a stopped member's port. */
  private static final List<DatagramSocket> PORT_LOCKS = new CopyOnWriteArrayList<>();

  final String address = "127.0.0.1:" + reservePort();
  final Path dataDirectory;
  final JournalDirectory journalDirectory;
  private final Path watermarkDirectory;
  private final Set<String> blockedAddresses = ConcurrentHashMap.newKeySet();
  private final Map<String, Duration> replicationDelays = new ConcurrentHashMap<>();
  private volatile CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final AtomicInteger sentSnapshotCount = new AtomicInteger();
  private final List<String> copiedFileNames = new CopyOnWriteArrayList<>();
  private volatile int maxCopiedFileCount = Integer.MAX_VALUE;
  private Settings settings;
  private boolean confirmsJournal = true;
  private boolean defersIdentity;
  private int formatVersion = JournalStateMachine.FIRST_FORMAT_VERSION;
  private NettyTransport transport;
  private volatile boolean running;
  private volatile Duration voteDelay = Duration.ZERO;
  private volatile CompletableFuture<Void> snapshotCopyGate =
      CompletableFuture.completedFuture(null);
  private volatile RaftJournal<Integer> journal;
  private volatile ListStateMachine stateMachine;

  TestMember(Path directory, Settings clusterSettings) {
    dataDirectory = directory.resolve("data");
    journalDirectory = JournalDirectory.inDataDirectory(dataDirectory);
    watermarkDirectory = directory.resolve("tmpfs");
    settings =
        clusterSettings
            .with(CoordinatorSettings.RPC_ADDRESS, address)
            .with(CoordinatorSettings.DATA_DIRECTORY, dataDirectory.toString())
            .with(ConsensusSettings.WATERMARK_DIRECTORY, watermarkDirectory.toString());
  }

  void putSetting(Setting<?> setting, String text) {
    settings = settings.with(setting, text);
  }

  /** Restarts the member as a release that reads and writes {@code newFormatVersion}. */
  void upgradeFormat(int newFormatVersion) {
    kill();
    formatVersion = newFormatVersion;
    start();
  }

  void start() {
    MeterRegistry registry = new SimpleMeterRegistry();
    transport = NettyTransport.start(settings, registry);
    stateMachine = new ListStateMachine(getSharedFile(), formatVersion);
    if (defersIdentity) {
      stateMachine.deferIdentity();
    }
    running = true;
    journal =
        RaftJournal.start(settings, stateMachine, this, transport, registry, fatalError::complete);
    if (confirmsJournal) {
      confirmAtLeaderStart(journal);
    }
  }

  /** Stands in for a master that finds no lost entry on the storage nodes. */
  static void confirmAtLeaderStart(MetadataJournal<?> journal) {
    journal.addListener(
        new LeadershipListener() {
          @Override
          public void onLeaderStart(long term) {
            journal.findPendingConfirmation().ifPresent(PendingConfirmation::confirmJournal);
          }
        });
  }

  /** From the next start on, leaves a pending confirmation to the test. */
  void disableConfirmation() {
    confirmsJournal = false;
  }

  /** Applies {@link ListStateMachine#deferIdentity} from the next start on. */
  void deferIdentity() {
    defersIdentity = true;
  }

  void enableConfirmation() {
    confirmsJournal = true;
  }

  /** Stops the member without a message to the others. */
  void kill() {
    if (running) {
      running = false;
      transport.close();
      journal.close();
    }
  }

  /** Kills the member and loses its watermark. */
  void rebootMachine() throws IOException {
    kill();
    FileUtils.deleteDirectory(watermarkDirectory.toFile());
  }

  void wipeDisk() throws IOException {
    kill();
    FileUtils.deleteDirectory(dataDirectory.toFile());
  }

  /** Restarts the member, and copies its data directory in between. */
  void backUpDisk() throws IOException {
    kill();
    FileUtils.deleteDirectory(getBackupDirectory());
    FileUtils.copyDirectory(dataDirectory.toFile(), getBackupDirectory());
    start();
  }

  void restoreDisk() throws IOException {
    wipeDisk();
    FileUtils.copyDirectory(getBackupDirectory(), dataDirectory.toFile());
  }

  void blockCallsTo(TestMember other) {
    blockedAddresses.add(other.address);
  }

  /** Delays log entries to {@code other}, but not heartbeats. */
  void delayReplicationTo(TestMember other, Duration delay) {
    replicationDelays.put(other.address, delay);
  }

  /** Delays the votes for this member as slow fsyncs would. Pre-votes need no fsync. */
  void delayVoteReplies(Duration delay) {
    voteDelay = delay;
  }

  /** Holds this member's requests for snapshot files until {@link #healNetwork}. */
  void holdSnapshotCopy() {
    snapshotCopyGate = new CompletableFuture<>();
  }

  /** Fails this member's requests for snapshot files once it has sent {@code fileCount}. */
  void limitCopiedFiles(int fileCount) {
    maxCopiedFileCount = fileCount;
  }

  List<String> getCopiedFileNames() {
    return List.copyOf(copiedFileNames);
  }

  ListStateMachine getStateMachine() {
    return stateMachine;
  }

  int getSentSnapshotCount() {
    return sentSnapshotCount.get();
  }

  void healNetwork() {
    snapshotCopyGate.complete(null);
    blockedAddresses.clear();
    replicationDelays.clear();
  }

  boolean isRunning() {
    return running;
  }

  boolean hasState(JournalStatus.State state) {
    return running && journal.getStatus().state() == state;
  }

  RaftJournal<Integer> getJournal() {
    return journal;
  }

  CompletableFuture<Throwable> getFatalError() {
    return fatalError;
  }

  /** Waits for a fatal error that the test expects, and forgets it. */
  Throwable takeFatalError() {
    Throwable error = fatalError.join();
    fatalError = new CompletableFuture<>();
    return error;
  }

  Path getSharedFile() {
    return dataDirectory.resolve("shared");
  }

  CompletableFuture<Integer> appendLine(String line) {
    return journal.append(journal.getLeader().map(Leader::term).orElse(0L), line.getBytes(UTF_8));
  }

  /** Reads behind a barrier. */
  CompletableFuture<List<String>> readLines() {
    ListStateMachine currentStateMachine = stateMachine;
    return journal
        .awaitReadBarrier()
        .thenApply(
            _ -> {
              checkState(currentStateMachine.equals(stateMachine), "The member has restarted");
              return currentStateMachine.getLines();
            });
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String target, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (blockedAddresses.contains(target)) {
      return CompletableFuture.failedFuture(new RpcException(Reason.TIMEOUT, "blocked"));
    }
    if (request instanceof InstallSnapshotRequest) {
      sentSnapshotCount.incrementAndGet();
    }
    if (request instanceof GetFileRequest file) {
      if (copiedFileNames.size() >= maxCopiedFileCount) {
        return CompletableFuture.failedFuture(new RpcException(Reason.CONNECTION_LOST, "limit"));
      }
      copiedFileNames.add(file.getFilename());
      return snapshotCopyGate.thenCompose(_ -> transport.call(target, method, request, timeout));
    }
    if (request instanceof RequestVoteRequest vote && !vote.getPreVote()) {
      return transport
          .call(target, method, request, timeout)
          .thenApplyAsync(
              reply -> reply,
              CompletableFuture.delayedExecutor(voteDelay.toMillis(), TimeUnit.MILLISECONDS));
    }
    Duration delay = replicationDelays.get(target);
    if (delay == null || method.trafficClass() != PeerTrafficClass.REPLICATION) {
      return transport.call(target, method, request, timeout);
    }
    return new CompletableFuture<NettyTransport>()
        .completeOnTimeout(transport, delay.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(client -> client.call(target, method, request, timeout));
  }

  @Override
  public String toString() {
    return address + " " + (running ? journal.getStatus() : "stopped");
  }

  private File getBackupDirectory() {
    return dataDirectory.resolveSibling("backup").toFile();
  }

  private static int reservePort() {
    while (true) {
      int port = NEXT_PORT.getAndIncrement();
      try {
        PORT_LOCKS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        return port;
      } catch (IOException e) {
        // The port is in use; try the next.
      }
    }
  }
}
