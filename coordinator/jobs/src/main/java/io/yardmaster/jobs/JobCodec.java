package io.yardmaster.jobs;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.proto.Job;
import java.util.Optional;
import java.util.function.Function;

/** Parses the fields of a job that are opaque to replay. An edited manifest can corrupt them. */
public final class JobCodec {
  private JobCodec() {}

  public static <T> T decodeDefinition(Job job, Parser<T> parser) {
    return decodeField(job, "definition", job.getDefinition(), parser);
  }

  public static JobProgress decodeProgress(Job job) {
    return decodeField(job, "progress", job.getProgress(), JobProgress.parser());
  }

  /** For reading a job outside its steps, where a corrupt one must not affect the others. */
  public static <T> Optional<T> tryDecode(Job job, Function<Job, T> decoder) {
    try {
      return Optional.of(decoder.apply(job));
    } catch (YardmasterException _) {
      return Optional.empty();
    }
  }

  public static <T> T decodeState(Job job, Parser<T> parser) {
    return decodeField(job, "progress", decodeProgress(job).getState(), parser);
  }

  private static <T> T decodeField(Job job, String name, ByteString bytes, Parser<T> parser) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "Cannot parse the %s of jobId=%d".formatted(name, job.getId()),
          e);
    }
  }
}
