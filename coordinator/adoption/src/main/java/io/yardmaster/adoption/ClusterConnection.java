package io.yardmaster.adoption;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.cluster.ExportService;
import io.yardmaster.cluster.MasterMethods;
import io.yardmaster.cluster.proto.AwaitVisibleRequest;
import io.yardmaster.cluster.proto.BeginExportReply;
import io.yardmaster.cluster.proto.BeginExportRequest;
import io.yardmaster.cluster.proto.ExportImageRequest;
import io.yardmaster.cluster.proto.ExportLabelsRequest;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.RpcSettings;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.netty.NettyTransport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Blocking calls to the coordinators that a configuration file names. They use the peer port, so
 * they need the cluster secret, and the peer certificate if there is one. Thread-safe.
 */
public final class ClusterConnection implements AutoCloseable {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final NettyTransport transport;
  private final List<String> addresses;

  /** The index of the coordinator that answered last. */
  private volatile int addressIndex;

  public ClusterConnection(Settings settings) {
    addresses =
        Stream.concat(
                Stream.of(settings.get(CoordinatorSettings.RPC_ADDRESS)),
                settings.get(ConsensusSettings.PEERS).stream())
            .distinct()
            .toList();
    // A transport always listens. This one has no handlers, and leaves the coordinator its port.
    transport =
        NettyTransport.start(
            settings
                .with(CoordinatorSettings.RPC_ADDRESS, "127.0.0.1:0")
                .with(RpcSettings.RPC_LISTEN_ADDRESS, ""),
            new SimpleMeterRegistry());
  }

  /** Returns {@code rpc_address}, and then the other {@code peers}. */
  public List<String> getAddresses() {
    return addresses;
  }

  public StorageClient getStorageClient() {
    return transport;
  }

  /** Pins an image on one coordinator, to which the following calls go too. */
  public MetadataImage fetchImage(boolean allowStale) {
    BeginExportRequest request = BeginExportRequest.newBuilder().setAllowStale(allowStale).build();
    // Without a barrier the coordinators differ, so only the one at rpc_address may answer.
    BeginExportReply export =
        allowStale
            ? callOnce(addressIndex, ExportService.BEGIN, request)
            : callAny(ExportService.BEGIN, request);
    ByteString imageFile = ByteString.EMPTY;
    while (imageFile.size() < export.getImageBytes()) {
      ExportImageRequest read =
          ExportImageRequest.newBuilder()
              .setJournalIndex(export.getJournalIndex())
              .setOffset(imageFile.size())
              .build();
      imageFile =
          imageFile.concat(callOnce(addressIndex, ExportService.READ_IMAGE, read).getChunk());
    }
    return ImageDecoder.parseImage(MetadataImage.EMPTY, imageFile);
  }

  /** Returns labels of the image that {@link #fetchImage} has just returned. */
  List<ExportedLabel> fetchLabels(MetadataImage image, long databaseId, String previousLabel) {
    return callOnce(
            addressIndex,
            ExportService.READ_LABELS,
            ExportLabelsRequest.newBuilder()
                .setJournalIndex(image.journalIndex())
                .setDatabaseId(databaseId)
                .setPreviousLabel(previousLabel)
                .build())
        .getLabelsList();
  }

  /** Journals an idempotent record through the master. A refusal throws. */
  @CanIgnoreReturnValue
  public Outcome proposeRecord(JournalRecord.Builder record) {
    return MasterMethods.requireAccepted(callAny(MasterMethods.PROPOSE, record.build()));
  }

  /** Returns whether the master made the transaction visible within {@code timeout}. */
  boolean awaitVisible(long txnId, Duration timeout) {
    AwaitVisibleRequest request =
        AwaitVisibleRequest.newBuilder()
            .setTxnId(txnId)
            .setTimeoutMillis(timeout.toMillis())
            .build();
    return callAny(MasterMethods.AWAIT_VISIBLE, request).getState() == TransactionState.VISIBLE;
  }

  @Override
  public void close() {
    transport.close();
  }

  /** Tries the coordinators in turn, for long enough to outlast an election. */
  private <Q extends MessageLite, R extends MessageLite> R callAny(
      RpcMethod<Q, R> method, Q request) {
    long startNanos = System.nanoTime();
    int index = addressIndex;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        R reply = callOnce(index, method, request);
        addressIndex = index;
        return reply;
      } catch (YardmasterException e) {
        if (attemptCount > addresses.size()
            && System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        index = (index + 1) % addresses.size();
        Polling.sleep(RETRY_DELAY);
      }
    }
  }

  private <Q extends MessageLite, R extends MessageLite> R callOnce(
      int index, RpcMethod<Q, R> method, Q request) {
    String address = addresses.get(index);
    try {
      return transport.call(address, method, request, ATTEMPT_TIMEOUT).join();
    } catch (CompletionException e) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Coordinator %s failed to answer %s: %s"
              .formatted(address, method.name(), requireNonNull(e.getCause()).getMessage()),
          e);
    }
  }
}
