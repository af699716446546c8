package io.yardmaster.metadata;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.ExpressionNode;
import io.yardmaster.protocol.Literal;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.TypeKind;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The rows of one of the {@link PrecommitRedoLogs}, which are part of the stored format.
 *
 * <p>A row is a segment of a stream of length-delimited messages, in Base64 because a node stores
 * only UTF-8. Stream {@link #HEADER_STREAM_ID} has the {@code WriteRowsRequest} without items. The
 * stream with a tablet's id has that tablet's {@code WriteItem}s in sequence order. One of the
 * {@link SharedRedoLogs} has parts of the streams of {@code LoggedRows} instead.
 */
public final class PrecommitRedoLogFormat {
  public static final long HEADER_STREAM_ID = 0;

  /** Keeps an encoded value well below the limit of 1 MiB (N4). */
  public static final int MAX_SEGMENT_BYTES = 192 << 10;

  static final List<ColumnDefinition> COLUMNS =
      List.of(
          defineColumn(0, "stream_id", TypeKind.BIGINT),
          defineColumn(1, "byte_offset", TypeKind.BIGINT),
          defineColumn(2, "data", TypeKind.STRING));

  /** The bytes of a stream from {@code byteOffset}. */
  public record Segment(long streamId, long byteOffset, ByteString data) {}

  /** Compares a BIGINT column with a literal. */
  record Comparison(int columnIndex, String function, long value) {}

  private PrecommitRedoLogFormat() {}

  /** Returns {@code message} after its length as a little-endian int32. */
  public static ByteString encodeMessage(MessageLite message) {
    ByteString bytes = message.toByteString();
    return ByteString.copyFrom(allocateBuffer(Integer.BYTES).putInt(bytes.size()).flip())
        .concat(bytes);
  }

  /** Passes on the complete messages at the start of {@code bytes}, and returns the remainder. */
  public static ByteString splitMessages(ByteString bytes, Consumer<ByteString> consumer) {
    int offset = 0;
    while (bytes.size() - offset >= Integer.BYTES) {
      int start = offset + Integer.BYTES;
      int end = start + wrapBytes(bytes.substring(offset, start)).getInt();
      if (end > bytes.size()) {
        break;
      }
      consumer.accept(bytes.substring(start, end));
      offset = end;
    }
    return bytes.substring(offset);
  }

  /** Returns the bytes of a stream from {@code byteOffset}, in segments of {@code maxBytes}. */
  public static List<Segment> splitIntoSegments(
      long streamId, long byteOffset, ByteString bytes, int maxBytes) {
    List<Segment> segments = new ArrayList<>();
    for (int start = 0; start < bytes.size(); start += maxBytes) {
      int end = Math.min(bytes.size(), start + maxBytes);
      segments.add(new Segment(streamId, byteOffset + start, bytes.substring(start, end)));
    }
    return segments;
  }

  public static ColumnBatch encodeSegments(List<Segment> segments) {
    ByteBuffer streamIds = allocateBuffer(segments.size() * Long.BYTES);
    ByteBuffer byteOffsets = allocateBuffer(segments.size() * Long.BYTES);
    ByteBuffer valueOffsets = allocateBuffer((segments.size() + 1) * Integer.BYTES).putInt(0);
    ByteArrayOutputStream values = new ByteArrayOutputStream();
    for (Segment segment : segments) {
      streamIds.putLong(segment.streamId());
      byteOffsets.putLong(segment.byteOffset());
      values.writeBytes(Base64.getEncoder().encode(segment.data().toByteArray()));
      valueOffsets.putInt(values.size());
    }
    return ColumnBatch.newBuilder()
        .setRowCount(segments.size())
        .addColumns(ColumnVector.newBuilder().setValues(ByteString.copyFrom(streamIds.flip())))
        .addColumns(ColumnVector.newBuilder().setValues(ByteString.copyFrom(byteOffsets.flip())))
        .addColumns(
            ColumnVector.newBuilder()
                .setValues(ByteString.copyFrom(values.toByteArray()))
                .setOffsets(ByteString.copyFrom(valueOffsets.flip())))
        .build();
  }

  public static List<Segment> decodeSegments(ColumnBatch batch) {
    ByteBuffer streamIds = wrapBytes(batch.getColumns(0).getValues());
    ByteBuffer byteOffsets = wrapBytes(batch.getColumns(1).getValues());
    IntBuffer valueOffsets = wrapBytes(batch.getColumns(2).getOffsets()).asIntBuffer();
    ByteString values = batch.getColumns(2).getValues();
    List<Segment> segments = new ArrayList<>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      byte[] value =
          values.substring(valueOffsets.get(row), valueOffsets.get(row + 1)).toByteArray();
      segments.add(
          new Segment(
              streamIds.getLong(),
              byteOffsets.getLong(),
              ByteString.copyFrom(Base64.getDecoder().decode(value))));
    }
    return segments;
  }

  /** Returns a scan of the segments of a stream that start in {@code [startOffset, endOffset)}. */
  public static PlanNode.Scan createScan(long streamId, long startOffset, long endOffset) {
    return PlanNode.Scan.newBuilder()
        .addAllColumns(Lists.transform(COLUMNS, ColumnDefinition::getColumn))
        .setPredicate(
            createConjunction(
                new Comparison(0, "equal", streamId),
                new Comparison(1, "greater_or_equal", startOffset),
                new Comparison(1, "less", endOffset)))
        .build();
  }

  static Expression createConjunction(Comparison... comparisons) {
    Expression.Builder predicate = Expression.newBuilder();
    ExpressionNode.Builder conjunction = createNode(TypeKind.BOOLEAN).setFunction("and");
    for (Comparison comparison : comparisons) {
      conjunction.addArguments(
          addComparison(
              predicate, comparison.columnIndex(), comparison.function(), comparison.value()));
    }
    return predicate.addNodes(conjunction).build();
  }

  /** Returns a scan whose result {@link #decodeStreamIds} takes. */
  public static PlanNode.Scan createStreamIdScan() {
    return PlanNode.Scan.newBuilder().addColumns(COLUMNS.getFirst().getColumn()).build();
  }

  public static Set<Long> decodeStreamIds(List<ColumnBatch> batches) {
    Set<Long> streamIds = new TreeSet<>();
    for (ColumnBatch batch : batches) {
      ByteBuffer values = wrapBytes(batch.getColumns(0).getValues());
      for (int row = 0; row < batch.getRowCount(); row++) {
        streamIds.add(values.getLong());
      }
    }
    return streamIds;
  }

  /** Returns a request for {@code scan} of one replica, without its query id and timeout. */
  public static ExecuteFragmentRequest.Builder createFragment(
      long tabletId, long replicaId, long version, PlanNode.Scan scan) {
    Plan.Builder plan = Plan.newBuilder();
    plan.addNodesBuilder().setScan(scan);
    plan.addScanReplicasBuilder()
        .addTabletIds(tabletId)
        .addReplicaIds(replicaId)
        .addVersions(version);
    return ExecuteFragmentRequest.newBuilder().setPlan(plan).setInlineFirstPage(true);
  }

  /** Returns the index of the comparison in {@code predicate}. */
  private static int addComparison(
      Expression.Builder predicate, int columnIndex, String function, long value) {
    int firstIndex = predicate.getNodesCount();
    predicate
        .addNodes(createNode(TypeKind.BIGINT).setColumn(columnIndex))
        .addNodes(
            createNode(TypeKind.BIGINT).setLiteral(Literal.newBuilder().setIntegerValue(value)))
        .addNodes(
            createNode(TypeKind.BOOLEAN)
                .setFunction(function)
                .addArguments(firstIndex)
                .addArguments(firstIndex + 1));
    return firstIndex + 2;
  }

  private static ExpressionNode.Builder createNode(TypeKind kind) {
    return ExpressionNode.newBuilder().setType(DataType.newBuilder().setKind(kind));
  }

  static ColumnDefinition defineColumn(int columnId, String name, TypeKind kind) {
    return ColumnDefinition.newBuilder()
        .setName(name)
        .setColumn(
            Column.newBuilder().setColumnId(columnId).setType(DataType.newBuilder().setKind(kind)))
        .build();
  }

  static ByteBuffer allocateBuffer(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  static ByteBuffer wrapBytes(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }
}
