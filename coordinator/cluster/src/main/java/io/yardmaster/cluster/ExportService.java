package io.yardmaster.cluster;

import com.google.protobuf.ByteString;
import io.yardmaster.cluster.proto.BeginExportReply;
import io.yardmaster.cluster.proto.BeginExportRequest;
import io.yardmaster.cluster.proto.ExportImageReply;
import io.yardmaster.cluster.proto.ExportImageRequest;
import io.yardmaster.cluster.proto.ExportLabelsReply;
import io.yardmaster.cluster.proto.ExportLabelsRequest;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves the image and the labels at one journal index, in pages. Every coordinator answers, so an
 * export works without a master. On the master, its pages alternate with the reports on the
 * background executor. Callers are on the peer port, and so have proved the cluster secret. Only
 * the latest export is pinned, and only while it is being read. Thread-safe.
 */
public final class ExportService {
  public static final RpcMethod<BeginExportRequest, BeginExportReply> BEGIN =
      new RpcMethod<>(
          "export.begin",
          BeginExportRequest.parser(),
          BeginExportReply.parser(),
          PeerTrafficClass.BULK);
  public static final RpcMethod<ExportImageRequest, ExportImageReply> READ_IMAGE =
      new RpcMethod<>(
          "export.read_image",
          ExportImageRequest.parser(),
          ExportImageReply.parser(),
          PeerTrafficClass.BULK);
  public static final RpcMethod<ExportLabelsRequest, ExportLabelsReply> READ_LABELS =
      new RpcMethod<>(
          "export.read_labels",
          ExportLabelsRequest.parser(),
          ExportLabelsReply.parser(),
          PeerTrafficClass.BULK);

  private static final int IMAGE_BYTES_PER_REPLY = 4 << 20;
  private static final int LABELS_PER_REPLY = 10_000;

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private record Export(MetadataImage image, ByteString imageFile) {}

  private final LocalMetadataView metadata;
  private final Executor executor;
  private @Nullable Export latestExport;
  private EventLoop.@Nullable Cancellable releaseTimer;

  public ExportService(LocalMetadataView metadata, Executor executor) {
    this.metadata = metadata;
    this.executor = executor;
  }

  public void register(PeerServer server) {
    server.register(BEGIN, this::beginExport);
    server.register(
        READ_IMAGE, request -> CompletableFuture.supplyAsync(() -> readImage(request), executor));
    server.register(
        READ_LABELS, request -> CompletableFuture.supplyAsync(() -> readLabels(request), executor));
  }

  private CompletableFuture<BeginExportReply> beginExport(BeginExportRequest request) {
    CompletableFuture<MetadataImage> image =
        request.getAllowStale()
            ? CompletableFuture.completedFuture(metadata.getImage())
            : metadata.awaitCatchUp();
    return image.thenApplyAsync(this::pinImage, executor);
  }

  private BeginExportReply pinImage(MetadataImage image) {
    ByteString imageFile = ImageEncoder.serializeImage(image);
    retainExport(new Export(image, imageFile));
    return BeginExportReply.newBuilder()
        .setJournalIndex(image.journalIndex())
        .setImageBytes(imageFile.size())
        .build();
  }

  private ExportImageReply readImage(ExportImageRequest request) {
    ByteString remainder =
        getExport(request.getJournalIndex()).imageFile().substring(request.getOffset());
    return ExportImageReply.newBuilder()
        .setChunk(remainder.substring(0, Math.min(remainder.size(), IMAGE_BYTES_PER_REPLY)))
        .build();
  }

  private ExportLabelsReply readLabels(ExportLabelsRequest request) {
    TransactionStore transactionStore =
        metadata.stateMachine().getTransactionStore(getExport(request.getJournalIndex()).image());
    return ExportLabelsReply.newBuilder()
        .addAllLabels(
            readLabelPage(transactionStore, request.getDatabaseId(), request.getPreviousLabel()))
        .build();
  }

  /** Returns the next labels after {@code previousLabel}; none after the last one. */
  public static List<ExportedLabel> readLabelPage(
      TransactionStore transactionStore, long databaseId, String previousLabel) {
    return transactionStore
        .streamLabelsAfter(databaseId, previousLabel)
        .limit(LABELS_PER_REPLY)
        .toList();
  }

  private synchronized Export getExport(long journalIndex) {
    Export export = latestExport;
    if (export == null || export.image().journalIndex() != journalIndex) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "The export at journalIndex=%d was ended by another export, a restart, or %d s without a read"
              .formatted(journalIndex, IDLE_TIMEOUT.toSeconds()));
    }
    retainExport(export);
    return export;
  }

  private synchronized void retainExport(Export export) {
    latestExport = export;
    if (releaseTimer != null) {
      releaseTimer.cancel();
    }
    releaseTimer = metadata.loop().schedule(IDLE_TIMEOUT, this::releaseExport);
  }

  private synchronized void releaseExport() {
    latestExport = null;
  }
}
