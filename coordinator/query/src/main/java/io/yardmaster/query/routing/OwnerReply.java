package io.yardmaster.query.routing;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.proto.RunQueryReply;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** How a query has ended on an owner. */
sealed interface OwnerReply {
  /** The whole result. */
  record Rows(
      List<Batch> batches, Duration queueTime, String scanReason, Supplier<List<String>> profile)
      implements OwnerReply {}

  /** The result exceeds {@link QueryServer#MAX_RESULT_BYTES}. */
  record Oversized() implements OwnerReply {}

  record Failure(YardmasterException cause) implements OwnerReply {}

  default RunQueryReply encodeReply(boolean includesProfile) {
    RunQueryReply.Builder reply = RunQueryReply.newBuilder();
    switch (this) {
      case Rows rows ->
          reply
              .addAllBatches(Lists.transform(rows.batches(), BatchCodec::encode))
              .setQueueNanos(rows.queueTime().toNanos())
              .setScanReason(rows.scanReason())
              .addAllProfile(includesProfile ? rows.profile().get() : List.of());
      case Oversized _ -> reply.setOversized(true);
      case Failure(YardmasterException cause) ->
          reply.setErrorCode(cause.getCode().name()).setErrorMessage(cause.getMessage());
    }
    return reply.build();
  }

  static OwnerReply decodeReply(RunQueryReply reply, List<DataType> types) {
    if (!reply.getErrorCode().isEmpty()) {
      return new Failure(
          new YardmasterException(
              ErrorCode.valueOf(reply.getErrorCode()), reply.getErrorMessage()));
    }
    List<String> profile = reply.getProfileList();
    return reply.getOversized()
        ? new Oversized()
        : new Rows(
            reply.getBatchesList().stream().map(batch -> BatchCodec.decode(batch, types)).toList(),
            Duration.ofNanos(reply.getQueueNanos()),
            reply.getScanReason(),
            () -> profile);
  }
}
